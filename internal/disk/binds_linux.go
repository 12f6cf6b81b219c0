package disk

import (
	"os"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
)

// Binds are the directories and files that were mounted from elsewhere when they were noted.
//
// A sandbox or a container shows a program its member's paths by such mounts, which it makes before the program starts.
// Each follows a directory and not its name, so it goes on showing one that the member has renamed or deleted.
type Binds struct {
	mounts []*mountinfo.Info
	files  sync.Map // by mount's ID, what it last showed while its source was in place
}

// NoteBinds returns those of this process. It finds none without /proc.
func NoteBinds() *Binds {
	mounts, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.Root == "/", false })
	return &Binds{mounts: mounts}
}

// Displaced returns the mount points at, above or below a path whose sources have since lost their names.
// The path must be absolute, and have no links.
func (b *Binds) Displaced(path string) (points []string, err error) {
	var now []*mountinfo.Info
	for _, was := range b.mounts {
		if !startsWith(path, was.Mountpoint) && !startsWith(was.Mountpoint, path) {
			continue
		}
		if now == nil {
			if now, err = mountinfo.GetMounts(nil); err != nil {
				return nil, err
			}
		}
		for _, m := range now {
			if m.ID == was.ID && m.Mountpoint == was.Mountpoint && b.hasMoved(was, m, path) {
				points = append(points, m.Mountpoint)
			}
		}
	}
	return points, nil
}

// hasMoved tells a source that has moved from another that was mounted in its place, and has got the same ID.
func (b *Binds) hasMoved(was, now *mountinfo.Info, path string) bool {
	if now.Major != was.Major || now.Minor != was.Minor {
		return false
	}
	shown, noted := b.files.Load(was.ID)
	if now.Root == was.Root {
		if !noted && startsWith(path, was.Mountpoint) { // a disk below the path may hang while the rest is sound
			if info, err := os.Stat(was.Mountpoint); err == nil {
				b.files.Store(was.ID, info)
			}
		}
		return false
	} else if !noted {
		return true
	}
	info, err := os.Stat(was.Mountpoint)
	return err != nil || os.SameFile(info, shown.(os.FileInfo))
}

func startsWith(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

// MountsIn returns the numbers of the mounts at or below an absolute path. It finds none without /proc.
func MountsIn(path string) (ids []int) {
	mounts, _ := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for _, m := range mounts {
		ids = append(ids, m.ID)
	}
	return ids
}
