//go:build unix

package folder

import (
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestARestoreIntoTheSameDirectorySetsNoCopyBack(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h := published(t, filepath.Join(t.TempDir(), "site"))
		put(t, h, "a.txt", "the backup's text")
		scanned(t, h)
		put(t, h, "a.txt", "a later text")
		follower := followerOf(t, h)
		put(t, h, "a.txt", "the backup's text")
		settle(t, h)
		follow(t, follower)
		fetchAll(t, follower)
		kept := entryOf("a.txt", follower.Site.Holder().Edition().At(h.pathOf("a.txt")).Kept())
		if got := asHolder(follower, filelist.ContentURL(kept, 0, kept.Size)).Body.String(); got == "the backup's text" {
			breach = fmt.Errorf("the follower has %q", got)
		}
	})
	knownbug.Expect(t, "restore-in-place-passes-for-edits", breach)
}
