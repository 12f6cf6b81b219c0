package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/editionstore"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/router/upgrade"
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

	offered  []home.Folder // when its site was made
	imported bool          // from files that are still there
}

func (s *editionStore) note(err error) error {
	s.d.noteEditions("edition "+s.block.Host(), err)
	return err
}

// noteEditions leaves the cause of a failure to the status, since the files are named after their blocks.
func (d *Daemon) noteEditions(what string, err error) {
	if d.problems.keep(what, err) {
		d.problems.log.Warn(`cannot keep the record of a site's files; see "wick status"`)
	}
}

func (s *editionStore) Load() (stored edition.Holder, err error) {
	s.file, stored, err = editionstore.Open(editionPath(s.d.dir, s.block))
	if err == nil && !s.file.Exists() {
		err = s.importOld(&stored)
	}
	if _, again := s.d.editionsRead.LoadOrStore(s.block, true); err != nil {
		s.d.editionsRead.Delete(s.block)
	} else if s.file.Damaged() || s.hasGoneBack(&stored) && !s.isCatchingUp(&stored) || !again && s.cameWithOldDisk() {
		replica.PutBack(&stored)
	}
	return stored, s.note(err)
}

// cameWithOldDisk reports whether the directory was put back, or was copied without this file as it was last written.
func (s *editionStore) cameWithOldDisk() bool {
	state := s.d.diskState.Load()
	return state == diskOld || state == diskCopied && !s.file.AsWritten()
}

// hasGoneBack reports whether the file lacks changes that it has had since the machine's start. That shows a snapshot even if no friend can.
func (s *editionStore) hasGoneBack(stored *edition.Holder) bool {
	var last edition.Vector
	return s.file.Exists() && last.UnmarshalText([]byte(s.d.dir.RememberedEdition(s.block))) == nil && !stored.Edition().Covers(last...)
}

// isCatchingUp reports whether an edition itself says that its holder must hear of later ones before it serves.
func (s *editionStore) isCatchingUp(h *edition.Holder) bool {
	if _, trusts := h.Trusted(); (siteRouter{s.d}).State().Following(s.block) != nil {
		return !trusts
	}
	return replica.NotesOf(h).Awaiting
}

// remember has the machine's memory name an edition that has been stored. That keeps lost changes until the holder has caught up,
// since the snapshot may be put back again.
func (s *editionStore) remember(h *edition.Holder) {
	if !s.hasGoneBack(h) || !s.isCatchingUp(h) {
		latest, _ := edition.Vector{}.With(h.Edition().Latest()...).MarshalText() // which never fails
		s.d.dir.RememberEdition(s.block, string(latest))
	}
}

// importOld takes up what an earlier release has stored about the block, if anything. That stays until the edition is on the disk.
func (s *editionStore) importOld(h *edition.Holder) (err error) {
	var old *upgrade.Site
	dir, state := s.d.dir.Path(""), siteRouter{s.d}.State()
	following := state.Following(s.block)
	if b := state.BlockAt(s.block); following != nil {
		old, err = upgrade.Follower(s.d.running, dir, following)
	} else if b != nil {
		old, err = upgrade.First(dir, b, s.offered)
	}
	if old != nil {
		*h, s.imported = replica.Upgraded(old, following != nil), true
	}
	return err
}

func (s *editionStore) Save(h edition.Holder) error {
	if !keepsEdition(siteRouter{s.d}.State(), s.block) {
		return s.note(nil)
	}
	_ = os.Mkdir(s.d.dir.Path(editionsFolder), 0o700) // if it is not there then, the save fails
	err := s.file.Save(h)
	if s.d.sealing.Changed(); err == nil {
		s.remember(&h)
	}
	if err == nil && s.imported {
		s.imported = false
		s.d.pruneEditions()
	}
	return s.note(err)
}

func keepsEdition(state *home.State, block claim.Address) bool {
	return state.BlockAt(block) != nil || state.Following(block) != nil
}

// blockOf returns the block that a file in the editionsFolder belongs to. One that is being written has its name after a dot.
func blockOf(file string) claim.Address {
	name, _, _ := strings.Cut(strings.TrimPrefix(file, "."), ".")
	block, _ := claim.ParseHost(name + claim.Suffix) // which is zero if it is none
	return block
}

// pruneEditions removes the files of blocks that the member has forgotten, of which no trace may stay, and what has been imported.
func (d *Daemon) pruneEditions() {
	folder := d.dir.Path(editionsFolder)
	files, _ := os.ReadDir(folder) // there may be none yet
	state := siteRouter{d}.State()
	var unwanted []string
	for _, file := range files {
		if !keepsEdition(state, blockOf(file.Name())) {
			unwanted = append(unwanted, file.Name())
			d.dir.RememberEdition(blockOf(file.Name()), "")
		}
	}
	var err error
	if len(unwanted) > 0 {
		err = disk.Remove(folder, unwanted...)
	}
	imported := func(block claim.Address) bool {
		_, err := os.Stat(editionPath(d.dir, block))
		return err == nil
	}
	d.noteEditions("editions", errors.Join(err, upgrade.Tidy(d.dir.Path(""), state, imported)))
}

// readEditions returns the notes of a stopped router's editions.
func readEditions(dir *home.Dir) (notes map[claim.Address]replica.Notes, failed error) {
	files, _ := os.ReadDir(dir.Path(editionsFolder)) // there may be none
	notes = map[claim.Address]replica.Notes{}
	for _, file := range files {
		if block := blockOf(file.Name()); file.Name() == block.Host() {
			_, stored, err := editionstore.Open(editionPath(dir, block))
			notes[block], failed = replica.NotesOf(&stored), errors.Join(failed, err)
		}
	}
	return notes, failed
}

// LastSeals returns the seals that a stopped router last used, by their blocks' bare names. It has none if it cannot read them.
func LastSeals(dir *home.Dir) map[string]home.Key {
	stored, _ := readEditions(dir) // the router names such a file when it runs
	seals := upgrade.Seals(dir.Path(""))
	for block, notes := range stored {
		seals[block.Host()] = notes.Leader.Seal
	}
	return seals
}
