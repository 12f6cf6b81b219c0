package daemon

import (
	"context"
	"errors"
)

// A publishedFolder is one that this router's member publishes, or a follower's copy.
type publishedFolder struct {
	*service
	block string
}

func (d *Daemon) foldersThat(are func(*service) bool) (folders []publishedFolder) {
	d.engine.Lock()
	defer d.engine.Unlock()
	for p, s := range d.services {
		if s.Folder != "" && are(s) {
			folders = append(folders, publishedFolder{s, d.blocks[p.block].Name})
		}
	}
	return folders
}

func (s *service) isOwn() bool { return s.files.Copy == nil }

// Confirm implements control.Confirmer.
func (d *Daemon) Confirm(ctx context.Context, path string) (wasHeld bool, err error) {
	folders := d.foldersThat(func(s *service) bool { return s.Folder == path })
	if len(folders) == 0 {
		return false, errors.New("the router does not serve that folder just now")
	}
	for _, f := range folders {
		changed := false
		if f.isOwn() {
			if changed, err = f.files.Confirm(ctx); err != nil {
				return false, err
			}
		}
		wasHeld = wasHeld || changed
		if f.site != nil {
			if changed, err = f.site.Confirm(f.At()); err != nil {
				return false, err
			}
		}
		wasHeld = wasHeld || changed
	}
	return wasHeld, nil
}
