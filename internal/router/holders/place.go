package holders

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// A copy may lie on a disk that is not always mounted, and often on an encrypted one. Its files must go nowhere else.

// checkDisk fails if the folder that a follower's member has named is not on its disk just now.
func (s *Site) checkDisk() error {
	if sites := s.Sites(s.Block); s.More && len(sites) > 0 && !sites[0].More && sites[0].Following != nil {
		return sites[0].checkDisk() // the others lie in its folder
	}
	named := string(s.Following.Folder)
	there, err := filepath.EvalSymlinks(named)
	if errors.Is(err, fs.ErrNotExist) { // the mirror may make it again, but not its parents
		there, err = filepath.EvalSymlinks(filepath.Dir(named))
	}
	if err != nil {
		return err
	}
	now, err := disk.MountPointOf(there)
	if err != nil {
		return err
	}
	was := string(s.stored().Disk)
	if under, _ := filepath.Rel(now, was); was != now && filepath.IsLocal(under) && s.copy.Check() != nil {
		return fmt.Errorf("the copy was on a disk that is not mounted at %s now: mount that, or run \"wick holder join\" again to copy the site anew", was)
	}
	s.keep(func(e *Stored) { e.Disk = home.Path(now) })
	return nil
}

// preparePlace runs before each pass of the mirror.
func (s *Site) preparePlace() error {
	if err := s.checkDisk(); err != nil {
		return err
	}
	if s.wasWhole(); s.More { // before the mirror makes its folder again
		if err := os.Mkdir(filepath.Dir(s.copy.Folder), 0o700); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// wasWhole reports whether the copy has had all the files of some edition, and has not been emptied since.
// Any other would tell readers that files do not exist. One that is only out of reach counts again when it is back.
func (s *Site) wasWhole() bool {
	err := s.copy.Check()
	whole := s.stored().Copied > 0
	if whole && errors.Is(err, fs.ErrNotExist) && s.checkDisk() == nil {
		s.keep(func(e *Stored) { e.Copied, e.Tag, e.Former = 0, "", 0 })
		if s.hasFiles() {
			s.note(func(p *progress) { p.standsIn, p.asOf = false, time.Time{} })
		}
	}
	return whole && err == nil && (!s.hasFiles() || s.copy.Recorded())
}
