package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// stampFile has what the file system said of state.json when it was last written. No copy of a file keeps that.
// A snapshot of the whole file system does, so nothing may count on a copy being noticed.
const stampFile = "state.stamp"

func (d *Dir) stateStamp() string {
	file, err := disk.Open(d.Path(store.StateFile))
	if err != nil {
		return ""
	}
	defer file.Close()
	stamp, _ := disk.StampOf(file) // a failure gives the same each time
	return fmt.Sprintln(stamp.Changed)
}

func (d *Dir) stampState() {
	_ = os.WriteFile(d.Path(stampFile), []byte(d.stateStamp()), 0o600) // the state then only passes for a copy
}

// stamped reports whether a release that stamps has written a state here.
func (d *Dir) stamped() bool {
	_, err := os.Lstat(d.Path(stampFile))
	return err == nil
}

// stateToChange is State for a writer, which must keep what its write would hide.
func (d *Dir) stateToChange() (*State, error) {
	state, err := d.State()
	stamp, unread := disk.ReadFile(d.Path(stampFile))
	stamped := string(stamp) == d.stateStamp()
	if err != nil || stamped && d.remembered() {
		return state, err
	}
	for i := range state.Invitations {
		state.Invitations[i].Unseen = false
	}
	if state.Unchecked = true; !stamped && unread == nil {
		if !d.remembered() && len(stamp) > 0 { // and so it is more than a new mode, or a full disk
			state.doubtFriends()
		}
		state.PutBack, state.Replaced = true, state.Replaced || d.stateBornAfter(string(stamp))
	}
	return state, nil
}

// stateBornAfter reports whether state.json is known to be another file than was stamped. A new mode or hard link does not make it so.
func (d *Dir) stateBornAfter(stamp string) bool {
	stamped, damaged := strconv.ParseInt(strings.TrimSpace(stamp), 10, 64)
	file, err := disk.Open(d.Path(store.StateFile))
	if err != nil {
		return false
	}
	defer file.Close()
	footing, err := disk.FootingOf(file)
	return damaged == nil && err == nil && footing.Born > stamped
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
		stamp, err := disk.ReadFile(d.Path(stampFile))
		return (len(stamp) > 0 && string(stamp) != d.stateStamp() || errors.Is(err, fs.ErrNotExist)) && !d.remembered()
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
