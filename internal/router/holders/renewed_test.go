package holders

import (
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerKeepsItsCopyOfARenewedFolderAndOfNoOther(t *testing.T) {
	var folder home.Folder
	var other home.Link
	folder.Files.Port, folder.Was.Block[0], folder.Ending.Block[0], other.Block[0] = 80, 1, 2, 3
	for ending, keeps := range map[home.Link]bool{folder.Was: true, folder.Ending: true, other: false} {
		var stored Stored
		stored.Ending, stored.Copied = ending, 7
		site := New(Config{Folder: folder, Following: &home.Following{Folder: home.Path(t.TempDir())}}, stored)
		if kept := site.kept.Copied == 7; kept != keeps || site.kept.Ending != folder.Was {
			t.Errorf("from %v it has %+v", ending.Block[0], site.kept)
		}
	}
}
