package reader

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/leg"
)

const (
	// An old key shows a herald when its reader last came, so none is kept for long.
	keyLasts = time.Hour
	// maxKeyed bounds the links that have keys, since a page can name any number.
	maxKeyed = 4096
)

// innerKey is one that a link has found in a key list.
type innerKey struct {
	keylist.Key
	until time.Duration
}

// InnerGates returns those that a link has lately found keys for, newest first.
func (r *Reader) InnerGates(link claim.Link, purpose string, current *claim.Claim) (gates []claim.Signer) {
	for _, k := range r.keys[link] {
		if r.loop.Now() < k.until {
			gates = append(gates, k.Signer(purpose, current))
		}
	}
	return gates
}

// InnerKey returns the newest key that a link has lately found, or zeros.
func (r *Reader) InnerKey(link claim.Link) (key keylist.Key) {
	if keys := r.keys[link]; len(keys) > 0 && r.loop.Now() < keys[0].until {
		key = keys[0].Key
	}
	return key
}

// TakeKeyList reads what may be a herald's key list. It reports whether it is one, and whether it has a key for the link.
func (r *Reader) TakeKeyList(link claim.Link, current *claim.Claim, record []byte) (isList, listed bool) {
	if !keylist.Signed(record, current, link.Secret) {
		return false, false
	}
	key, listed := r.Opener.Of(link).Open(record)
	if !listed {
		return true, false
	}
	now := r.loop.Now()
	maps.DeleteFunc(r.keys, func(_ claim.Link, keys []innerKey) bool { return now >= keys[0].until })
	if len(r.keys) >= maxKeyed {
		clear(r.keys)
	}
	keys := slices.Insert(slices.DeleteFunc(r.keys[link], func(k innerKey) bool { return k.Key == key }), 0, innerKey{key, now + keyLasts})
	r.keys[link] = keys[:min(len(keys), leg.MaxInner)]
	return true, true
}
