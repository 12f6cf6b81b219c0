package daemon

import (
	"errors"
	"os"
	"slices"

	"lanternwick.org/wick/internal/member/home"
)

// The message is logged, so it names neither folder nor block.
var errFolderHidden = errors.New("a published folder is missing, or hidden from the router (as a system service, it sees " +
	"only ~/Public of your home): put it back, or publish it from there, and run \"wick reload\"")

// checkFolders notes whether the router can open what it publishes, which commands outside its sandbox cannot tell.
// Only a newly published folder is an error, so that an unplugged disk does not fail every other change.
func (d *Daemon) checkFolders(before, after *home.State) (err error) {
	var problem error
	for _, path := range folders(after) {
		if folder, failure := os.Open(path); failure == nil {
			folder.Close()
		} else if problem = errFolderHidden; !slices.Contains(folders(before), path) {
			err = errFolderHidden
		}
	}
	_ = d.problems.note("folders", problem)
	return err
}

func folders(state *home.State) (paths []string) {
	for _, b := range state.Blocks {
		for _, s := range b.Services {
			if s.Folder != "" {
				paths = append(paths, s.Folder)
			}
		}
	}
	return paths
}
