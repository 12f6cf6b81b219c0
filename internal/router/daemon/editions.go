package daemon

import (
	"os"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/editionstore"
	"lanternwick.org/wick/internal/router/holders"
)

// editionsFolder has a file for each block with a folder or with other holders, under its bare host name.
const editionsFolder = "editions"

func editionPath(dir *home.Dir, block claim.Address) string {
	return dir.Path(filepath.Join(editionsFolder, block.Host()))
}

// An editionStore is one block's file as a holders.Store, whose failures the status names.
type editionStore struct {
	d     *Daemon
	block claim.Address
	file  *editionstore.Store
}

func (s *editionStore) note(err error) error { return s.d.problems.note("edition "+s.block.Host(), err) }

func (s *editionStore) Load() (stored edition.Holder, err error) {
	s.file, stored, err = editionstore.Open(editionPath(s.d.dir, s.block))
	if _, again := s.d.editionsRead.LoadOrStore(s.block, true); err != nil {
		s.d.editionsRead.Delete(s.block)
	} else if s.file.Damaged() || !again && s.d.startedOnCopy && !s.file.AsWritten() {
		holders.PutBack(&stored)
	}
	return stored, s.note(err)
}

func (s *editionStore) Save(h edition.Holder) error {
	if (siteRouter{s.d}).State().BlockAt(s.block) == nil { // it has yet to come, or is forgotten
		return os.ErrNotExist
	}
	return s.note(s.file.Save(h))
}

// pruneEditions removes the files of blocks that the member has forgotten, of which no trace may stay.
func (d *Daemon) pruneEditions() {
	folder := d.dir.Path(editionsFolder)
	files, _ := os.ReadDir(folder) // there may be none yet
	state := siteRouter{d}.State()
	kept := map[string]bool{}
	for i := range state.Blocks {
		kept[state.Blocks[i].Address.Host()] = true
	}
	var unwanted []string
	for _, file := range files {
		// A file that is being written has its name after a dot.
		name := strings.TrimPrefix(file.Name(), ".")
		if steps := strings.SplitN(name, ".", 3); len(steps) < 2 || !kept[steps[0]+"."+steps[1]] {
			unwanted = append(unwanted, file.Name())
		}
	}
	if len(unwanted) > 0 {
		_ = d.problems.note("editions", disk.Remove(folder, unwanted...))
	}
}
