package home

import (
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// A snapshot that was put back has the very bytes of a directory that was left alone. So the machine's memory has a hash of the last
// state that was written. A state that matches is no snapshot. Any other may be one, as after each start of the machine.
// A virtual machine can be put back with its memory. Its clock is then set forward, so the memory also has what that said of the machine's start.

// clockSlack is how far the clock may be set without a doubt.
const clockSlack = 10 * time.Second

func (d *Dir) memoName() string {
	path, _ := filepath.Abs(d.Path("")) // another name finds no memo, which is safe
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	name := claim.Derive(d.secret, "wick memo 1", []byte(path))
	return hex.EncodeToString(name[:16])
}

// stateSum is empty until there is a state.
func (d *Dir) stateSum() string {
	text, err := store.ReadOptional(d.Path(store.StateFile))
	if text == nil && err == nil {
		return ""
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

func (d *Dir) remember() {
	disk.SetMemo(d.memoName(), d.stateSum())
	disk.SetMemo(d.bootMemoName(), disk.Booted().Format(time.RFC3339))
}

func (d *Dir) bootMemoName() string { return d.memoName() + "-boot" }

// ranSinceMemo reports whether the machine's clock has kept pace with the machine since the last state was written, if any was.
func (d *Dir) ranSinceMemo() bool {
	then, err := time.Parse(time.RFC3339, disk.Memo(d.bootMemoName()))
	return !d.HasMemo() || err == nil && disk.Booted().Sub(then).Abs() <= clockSlack
}

// HasMemo reports whether the machine remembers any state of this directory.
func (d *Dir) HasMemo() bool { return disk.Memo(d.memoName()) != "" }

// RenewMemo is for a router that has caught up and has run ever since, if something has cleared the machine's memory, as a logout may.
func (d *Dir) RenewMemo() error {
	return d.Update(func(s *State) error {
		if s.Unchecked = s.PutBack; !s.PutBack {
			d.remember() // as a state that stays the same is not written
		}
		return nil
	})
}

func (d *Dir) remembered() bool { return disk.Memo(d.memoName()) == d.stateSum() }

func (d *Dir) editionMemoName(block claim.Address) string {
	name := claim.Derive(d.secret, "wick edition memo 1", []byte(d.memoName()), block[:])
	return hex.EncodeToString(name[:16])
}

// RememberEdition has the machine's memory name the last edition that was stored for a block. An empty text removes that.
func (d *Dir) RememberEdition(block claim.Address, text string) {
	disk.SetMemo(d.editionMemoName(block), text)
}

// RememberedEdition returns that text, or "".
func (d *Dir) RememberedEdition(block claim.Address) string {
	return disk.Memo(d.editionMemoName(block))
}
