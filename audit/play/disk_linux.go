package play

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/audit/record"
)

// In some plans a holder's folder is on a disk of its own. That is a file system in memory, which
// stays mounted at a hidden place, so that it keeps its files while it is unmounted where wick uses it.

const diskSize = 48 << 20

func (r *router) mountPoint() string { return r.folder("disk") }
func (r *router) hiddenDisk() string { return r.folder("hidden") }

// holding is where the router's site or copy is: at its mount point, or one folder below it.
func (r *router) holding(kind string) string {
	if !r.plan.OwnDisks {
		return r.folder(kind)
	} else if kind == "site" {
		return r.mountPoint()
	}
	return filepath.Join(r.mountPoint(), kind)
}

func (r *router) makeDisk() error {
	if !r.plan.OwnDisks {
		return nil
	}
	if err := errors.Join(os.Mkdir(r.mountPoint(), 0o700), os.Mkdir(r.hiddenDisk(), 0o700)); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", r.hiddenDisk(), "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", diskSize)); err != nil {
		return fmt.Errorf("this plan mounts disks, so start it with `unshare --map-root-user --mount`: %w", err)
	}
	return r.mount()
}

func (r *router) mount() error {
	return os.NewSyscallError("mount", unix.Mount(r.hiddenDisk(), r.mountPoint(), "", unix.MS_BIND, ""))
}

func (r *router) unmount() error {
	r.editing.Lock()
	defer r.editing.Unlock()
	r.note(record.Unmount, 0, "")
	r.unmounted = true
	return os.NewSyscallError("umount", unix.Unmount(r.mountPoint(), unix.MNT_DETACH))
}

// remount first notes what has been written to the disk underneath.
func (r *router) remount() error {
	r.editing.Lock()
	defer r.editing.Unlock()
	strays, err := os.ReadDir(r.mountPoint())
	err = errors.Join(err, r.mount())
	r.unmounted = false
	r.record.Add(record.Entry{Fault: &record.Fault{At: r.clock.now(), Kind: record.Remount, Router: r.id, Strays: len(strays)}})
	return err
}

func (r *router) removeDisk() {
	for _, path := range []string{r.mountPoint(), r.hiddenDisk()} {
		_ = unix.Unmount(path, unix.MNT_DETACH) // most routers have none
	}
}

func (r *router) ballast() string { return filepath.Join(r.hiddenDisk(), ".ballast") }

// crowdDisk takes all the room beside a copy, as another program might.
func (r *router) crowdDisk() error {
	r.note(record.FullDisk, 0, "the copy's")
	file, err := os.Create(r.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.CopyN(file, rand.NewChaCha8([32]byte{}), diskSize); !errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("router %d's disk does not fill: %w", r.id, err)
	}
	return nil
}
