//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestNoErasureSucceedsBesideACopyThatASecondRouterHasLeft(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e := w.mesh[1], w.publishEssays(first)
		invitation := w.run(first, "holder", "invite", "essays", second.Name)
		var folders []string
		for range 3 {
			folders = append(folders, filepath.Join(t.TempDir(), "essays"))
			w.run(second, "holder", "join", invitation, folders[len(folders)-1])
		}
		e.put("lamps.txt", "Less candid")
		w.settled(first, second)
		for _, former := range []string{folders[1], folders[0]} {
			w.fails(first, "has left an earlier copy", "history", "erase", "essays", "lamps.txt")
			w.check(os.RemoveAll(former))
		}
		w.run(first, "history", "erase", "essays", "lamps.txt")
	})
}
