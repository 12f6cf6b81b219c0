//go:build unix

package cli

import (
	"os"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

func TestRootLeavesNoMarkOfAPhraseInAMembersDirectory(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(dir.Path(""), 54321, -1); err != nil {
		t.Skip("needs root:", err)
	}
	refusal := noteShown(dir, phrase.Seed{1})
	if _, err := os.Stat(dir.Path(shownFile)); refusal == nil || err == nil {
		t.Errorf("root was told %v, and looking for the mark gave %v", refusal, err)
	}
}
