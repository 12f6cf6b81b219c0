// Package daykey keeps the private halves of blocks' day keys.
//
// A first hello is made from public data, so its holder can open it until some key is erased.
// Day keys are those keys. They come from random seeds, so an erased one is gone for good.
package daykey

import (
	"io"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/curve"
)

// Grace is how many seconds a key outlasts its day, for the hellos that are under way.
const Grace = 5 * 60

// Seeds are what is stored of one beacon's keys. They give nothing without the claim's serving key.
type Seeds struct {
	First claim.Day
	Of    [claim.Days][32]byte // zeros once erased
}

// seed returns a day's, or zeros.
func (s *Seeds) seed(day claim.Day) (seed [32]byte) {
	if i := day - s.First; i < claim.Days {
		seed = s.Of[i]
	}
	return seed
}

// Erased reports whether a day is among these, and its seed is gone.
func (s *Seeds) Erased(day claim.Day) bool {
	return day-s.First < claim.Days && s.seed(day) == [32]byte{}
}

// Next draws the seeds of a new beacon, which begin yesterday. Those up to tomorrow stay as they
// are, so that readers and the block's other holders have time to hear of the rest.
func (s *Seeds) Next(random io.Reader, today claim.Day) Seeds {
	next := Seeds{First: max(today, 1) - 1}
	for i := range next.Of {
		day := next.First + claim.Day(i)
		next.Of[i] = s.seed(day)
		if next.Of[i] == [32]byte{} || day > today+1 {
			_, _ = io.ReadFull(random, next.Of[i][:]) // the router's source cannot fail
		}
	}
	return next
}

// erase forgets the seeds of the days before one, and reports whether there were any.
func (s *Seeds) erase(before claim.Day) (erased bool) {
	for i := range s.Of {
		if s.First+claim.Day(i) < before && s.Of[i] != [32]byte{} {
			s.Of[i], erased = [32]byte{}, true
		}
	}
	return erased
}

// Keys are the day keys that one holder has under one claim.
type Keys struct {
	Serving claim.ServingKey
	*Seeds
}

// Private returns a day's key, if that is held.
func (k Keys) Private(day claim.Day) (private [32]byte, ok bool) {
	seed := k.seed(day)
	return claim.Derive(seed, "wick day key 1", k.Serving[:]), seed != [32]byte{}
}

// Public returns what a beacon publishes. None of the keys may have been erased.
func (k Keys) Public() claim.DayKeys {
	var public [claim.Days][32]byte
	for i := range public {
		private, _ := k.Private(k.First + claim.Day(i))
		public[i] = curve.Public(private)
	}
	return claim.NewDayKeys(k.First, &public)
}

// Lack reports whether a key is published for a day, and its private half is not held.
func (k Keys) Lack(published claim.DayKeys, day claim.Day) bool {
	public, wanted := published.Of(day)
	private, held := k.Private(day)
	return wanted && (!held || curve.Public(private) != public)
}

// Fit reports whether these are the published keys, but for those that have been erased.
func (k Keys) Fit(published claim.DayKeys) bool {
	return published != "" && !k.Lack(published, published.First()+claim.Days-1)
}

// FitFrom is Fit for keys of which none has been erased before its day, as a clock that was ahead would have done.
func (k Keys) FitFrom(published claim.DayKeys, today claim.Day) bool {
	return !k.Erased(today) && k.Fit(published)
}
