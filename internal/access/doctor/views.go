package doctor

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/disk"
)

// checkViews finds the paths at which a router in a sandbox has something else than its member.
func checkViews(blocks []control.Block) (findings []Finding) {
	for _, b := range blocks {
		for _, s := range b.Services {
			if s.Inode == 0 {
				continue
			}
			if own := inodeAt(s.Source); own != 0 && own != s.Inode {
				findings = append(findings, Finding{
					Blocks, true, fmt.Sprintf("Port %d of %s serves something else than you now have at %s.", s.Port, b.Name, s.Source),
					"The packaged service and a container keep the folders that they were started with, so restart the router.",
				})
			}
		}
	}
	return findings
}

// inodeAt returns 0 if it cannot tell soon.
func inodeAt(path string) uint64 {
	found := make(chan disk.Stamp, 1)
	go func() {
		var stamp disk.Stamp
		if file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
			stamp, _ = disk.StampOf(file)
			file.Close()
		}
		found <- stamp
	}()
	select {
	case stamp := <-found:
		return stamp.File
	case <-time.After(targetWait):
		return 0
	}
}
