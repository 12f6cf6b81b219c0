package disk

import (
	"fmt"
	"io/fs"
	"path/filepath"
)

// ProcessBinds are noted as the program starts, since a folder may be renamed before another is put in its place.
var ProcessBinds = NoteBinds()

// CheckInPlace fails with fs.ErrNotExist if a bind mount shows a folder that its member has since moved or replaced.
func CheckInPlace(folder string) error {
	path, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return err
	}
	points, err := ProcessBinds.Displaced(path)
	for _, point := range points {
		if inner, _ := filepath.Rel(point, path); filepath.IsLocal(inner) {
			return fmt.Errorf("%s has been moved or replaced, which a router in a sandbox sees only after a restart: %w", point, fs.ErrNotExist)
		}
	}
	return err
}
