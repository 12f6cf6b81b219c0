package holders

import (
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/router/upgrade"
)

// Upgraded returns what a Site starts from after release 0.4.0 or an earlier one.
func Upgraded(old *upgrade.Site, follower bool) edition.Holder {
	notes := Notes{
		Upgraded: true, Leader: leader{Seal: old.Seal}, Links: serial{old.Heard, old.Digest}, Mirrors: mirrors{Numbers: old.Numbers},
		Main: old.Main, Further: old.Further, Disk: old.Disk,
	}
	for _, f := range old.Whole {
		notes.Scanned = append(notes.Scanned, IDOf(f))
	}
	if follower {
		notes.Foreign, notes.Imported = true, old.Numbers
	}
	h := old.Holder
	notes.Keep(&h)
	if old.PutBack {
		PutBack(&h)
	}
	return h
}
