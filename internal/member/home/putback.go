package home

import (
	"reflect"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// stateToChange is State for a writer, which must keep what its write would hide.
func (d *Dir) stateToChange() (*State, error) {
	state, err := d.State()
	stamp, verdict := d.readStamp()
	if err != nil || verdict == stampFits && d.remembered() && d.ranSinceMemo() {
		return state, err
	}
	for i := range state.Invitations {
		state.Invitations[i].Unseen = false
	}
	if state.Unchecked = true; verdict == stampDiffers {
		stamped, damaged := strconv.ParseInt(strings.TrimSpace(stamp), 10, 64)
		if !d.remembered() && (damaged != nil || !d.stateUnwrittenSince(stamped)) {
			state.doubtFriends()
		}
		state.PutBack, state.Replaced = true, state.Replaced || damaged == nil && d.stateBorn() > stamped
	}
	return state, nil
}

// stateBorn returns when state.json was made, or 0 if the system does not say.
func (d *Dir) stateBorn() int64 {
	file, err := disk.Open(d.Path(store.StateFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	footing, _ := disk.FootingOf(file) // which is zero if that fails
	return footing.Born
}

// stateUnwrittenSince reports whether state.json is known to have had no more than a new mode, owner or hard link since it was stamped.
// A copy is born later, is dated later, or keeps a date from before the birth of the file that it overwrites.
func (d *Dir) stateUnwrittenSince(stamped int64) bool {
	born := d.stateBorn()
	stat, _ := d.statOf(store.StateFile)
	return born != 0 && born <= stat.Modified && stat.Modified <= stamped
}

// IsCopy reports whether the state is known to be a copy whose router has not caught up since.
func (d *Dir) IsCopy() bool {
	if !d.looksCopied() {
		return false
	} else if unlock, err := d.Lock(); err == nil { // a command may have been between its write and its stamp
		defer unlock()
	}
	return d.looksCopied()
}

func (d *Dir) looksCopied() bool {
	state, err := d.stateToChange()
	return err == nil && state.PutBack
}

// PutBackSince reports whether a state that was just read has come from a copy, and not from changes to the last one.
// A new owner or mode does not count, nor does a stamp for which a full disk had no room.
func (d *Dir) PutBackSince(last, read *State) bool {
	if read.Replaced && !last.Replaced || len(read.Withdrawn) < len(last.Withdrawn) { // none is ever dropped
		return true
	}
	foreign := func() bool {
		_, verdict := d.readStamp()
		return (verdict == stampDiffers || !d.stamped()) && !d.remembered()
	}
	if !foreign() || reflect.DeepEqual(last, read) {
		return false
	} else if unlock, err := d.Lock(); err == nil { // a command may have been between its write and its stamp
		defer unlock()
	}
	return foreign()
}

// NoteCopy stores that the state is Replaced, if it is, which friends are Doubted, and which invitations are Unseen, so that State says so too.
func (d *Dir) NoteCopy() error {
	if state, err := d.stateToChange(); err != nil || !state.Replaced && !state.Doubts() && len(state.Invitations) == 0 {
		return err
	}
	return d.Update(func(*State) error { return nil })
}

// CaughtUp records that the router has learnt from a friend what the mesh has.
func (d *Dir) CaughtUp() error {
	if state, err := d.stateToChange(); err != nil || !state.Unchecked && !state.PutBack && !state.JustRenewed && !state.JustUpgraded {
		return err
	}
	return d.Update(func(s *State) error {
		s.Unchecked, s.PutBack, s.Replaced, s.JustUpgraded, s.Spares = false, false, false, false, nil
		s.settleRenewal(momentOf(time.Now()))
		d.stampState() // as a state that stays the same is not written
		d.remember()
		return nil
	})
}
