package history

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"slices"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
)

// An earlierRule is what releases up to 0.7.0 have stored of an erasure in place of a list. The erasure is bound by it once.
type earlierRule struct {
	// Ended is a time by which versions go even if they ended by a change that the order has not Seen.
	Ended int64 `json:"ended,omitempty"`
	// Heard are the changes that the copy had when it took the order.
	Heard edition.Vector `json:"heard,omitempty"`
}

// readEarlierRules completes the erasures of a book from before version 4.
func (b *book) readEarlierRules(text []byte) error {
	var old struct {
		Erasures []struct {
			earlierRule
			Sealed []string `json:"sealed"`
		} `json:"erasures"`
	}
	if err := json.Unmarshal(text, &old); err != nil {
		return err
	}
	for i, was := range old.Erasures[:min(len(old.Erasures), len(b.Erasures))] {
		e := &b.Erasures[i]
		e.Token, e.Earlier, e.Open = cmp.Or(e.Token, rand.Text()), &was.earlierRule, true // one of 0.5.0 has no token
		if b.Version < 3 && !e.Given.IsZero() {
			e.Earlier.Ended = min(was.Ended, e.Given.Add(day).UnixMilli()) // a thief may have named a later time
		}
		var ids []uint64
		for _, name := range was.Sealed {
			ids = append(ids, sealedID(name))
		}
		e.Takes = setOf(ids)
	}
	return nil
}

// tookEarlier is the rule of release 0.7.0 for a version under the path. It must not change.
func (e Erasure) tookEarlier(v mirror.Version, sealed bool) bool {
	precedes := func(m mirror.Moment) bool {
		return m.Time <= e.Earlier.Ended || m.Stamp.Count > 0 && e.Seen.Covers(m.Stamp)
	}
	switch {
	case v.End == mirror.Unseen:
		return v.From.Time <= e.Given.UnixMilli() || precedes(v.From)
	case e.Last:
		return precedes(v.From)
	}
	heardOfEnd := v.Until.Stamp.Count > 0 && e.Earlier.Heard.Covers(v.Until.Stamp)
	missed := !sealed && e.Spares != nil && heardOfEnd && precedes(v.From) && !slices.Contains(*e.Spares, e.mark(v.Entry))
	return v.End != mirror.Current && (precedes(v.Until) || missed)
}
