package doctor

import (
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
)

func TestARouterThatSeesAnotherFolderThanItsMemberFails(t *testing.T) {
	routers := &folder.Handler{Path: t.TempDir()}
	if err := routers.Check(); err != nil {
		t.Fatal(err)
	}
	for members, fails := range map[string]bool{routers.Path: false, t.TempDir(): true} {
		found := checkViews([]control.Block{{Services: []control.Service{{Source: members, Inode: routers.Inode()}}}})
		if (len(found) == 1 && found[0].Severe) != fails {
			t.Errorf("%s: %v", members, found)
		}
	}
}
