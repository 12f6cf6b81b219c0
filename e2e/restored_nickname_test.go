package e2e

import (
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestARestoreNamesANicknameThatItLeavesOut(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, other := newRing(t, 4)
		file := filepath.Join(t.TempDir(), "backup")
		w.run(first, "claim", "essays")
		w.run(first, "nickname", "add", "library", claim.Address{1}.Host())
		w.run(other, "nickname", "add", "library", claim.Address{2}.Host())
		w.run(first, "backup", file, "--key-file", file+".key")
		(&office{world: w}).says(other, 0, `nickname "library" is left out`, "restore", file, "--key-file", file+".key")
	})
}
