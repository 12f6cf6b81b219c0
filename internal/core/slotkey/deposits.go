package slotkey

import (
	"encoding/hex"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
)

const (
	// depositAfter gathers changes to friends' locks, and limits how often a friend can make the router write.
	depositAfter = 2 * time.Minute
	// depositEvery keeps three days of a deposit ahead.
	depositEvery = 24 * time.Hour
)

// deposits are the files with the locks that the router keeps for its friends. There is one for each lock of its own that has sealed any.
// Every router has them alike, whatever blocks it holds.
type deposits struct {
	files       []*deposit
	edition     uint64  // the steward's, when the last was written
	sealedBy    lock.ID // likewise
	depositAt   time.Duration
	failedUntil time.Duration
}

type deposit struct {
	lock       lock.ID
	last       claim.Slot
	due        bool // its lock may have come back
	restored   bool // memory has all that it has
	superseded bool // and so has a later file
}

func depositName(id lock.ID) string { return "friends-" + hex.EncodeToString(id[:]) }

// forgetDeposits is for a steward that has forgotten its friends' locks.
func (v *Vault) forgetDeposits() {
	for _, d := range v.files {
		d.restored = false
	}
}

// fileDeposit starts a job on a deposit, if one is due.
func (v *Vault) fileDeposit(own *lock.Lock) {
	now := v.Loop.Now()
	if now < v.failedUntil {
		v.Loop.By(&v.task, v.failedUntil)
		return
	}
	for _, d := range v.files {
		switch {
		case d.superseded || v.spent() > d.last:
			v.onDeposit(func() error { return v.Disk.Remove(depositName(d.lock)) }, func() {
				v.files = slices.DeleteFunc(v.files, func(other *deposit) bool { return other == d })
			})
			return
		case d.due && own != nil:
			v.withdraw(d)
			return
		}
	}
	if own == nil {
		return
	}
	if v.edition != v.Steward.Edition() || v.sealedBy != own.ID {
		if v.depositAt == 0 || v.depositAt > now+depositAfter {
			v.depositAt = now + depositAfter
		}
	}
	if now < v.depositAt {
		v.Loop.By(&v.task, v.depositAt)
		return
	}
	v.deposit(*own)
}

func (v *Vault) onDeposit(job func() error, succeeded func()) {
	v.start(nil, job, func(ok bool) {
		if ok {
			succeeded()
		} else {
			v.failedUntil = v.Loop.Now() + retryAfter
		}
	})
}

// withdraw gives the steward what an earlier lock has sealed.
func (v *Vault) withdraw(d *deposit) {
	var entries []lock.Entry
	opened, locks := false, v.Steward.Earlier(d.lock)
	v.onDeposit(func() error {
		defer clear(locks)
		content, err := v.Disk.Read(depositName(d.lock))
		for i := 0; i < len(locks) && !opened; i++ {
			entries, opened = lock.Withdraw(content, locks[i])
		}
		return err
	}, func() { d.due, d.restored = false, opened && v.Steward.Restore(entries) })
}

// deposit writes all that the steward keeps. With nothing to keep, it only lets the earlier files go.
func (v *Vault) deposit(own lock.Lock) {
	var salt [chacha20.NonceSizeX]byte
	_, _ = v.Source.Read(salt[:])
	receipt, entries, edition := lock.NewReceipt(&own, salt), v.Steward.Kept(), v.Steward.Edition()
	covered := slices.DeleteFunc(slices.Clone(v.files), func(d *deposit) bool { return !d.restored })
	written := func() {
		v.edition, v.sealedBy, v.depositAt = edition, receipt.Lock, v.Loop.Now()+depositEvery
		for _, d := range covered {
			d.superseded = true
		}
		v.Loop.Wake(&v.task)
	}
	if len(entries) == 0 {
		own = lock.Lock{}
		written()
		return
	}
	v.onDeposit(func() error { return v.Disk.Write(depositName(receipt.Lock), lock.Deposit(receipt, entries, &own)) }, func() {
		written()
		v.files = slices.DeleteFunc(v.files, func(d *deposit) bool { return d.lock == receipt.Lock })
		own := v.Steward.Own()
		v.files = append(v.files, &deposit{lock: receipt.Lock, last: receipt.Last(), restored: own != nil && own.ID == receipt.Lock})
	})
}
