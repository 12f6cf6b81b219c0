package door

import (
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// hope is what a strand that leads ahead has shown so far.
type hope byte

const (
	asked   hope = iota
	doubted      // it is late, or has nowhere to go
	replied
)

type strand struct {
	end *flow.End
	// over is the leg that the strand is a branch of, if any.
	over *leg.Leg
	// judged, if not nil, is told when the strand is doubted or has replied.
	judged func(good bool)
	// muted strands get the reply, and nothing more unless they lead.
	muted bool

	hope      hope
	since     time.Duration
	got, sent uint64
}

func (s *strand) doubt() {
	if s.hope == asked {
		s.hope = doubted
		if s.judged != nil {
			s.judged(false)
		}
	}
}

func (s *strand) load() int {
	switch {
	case s.hope != replied:
		return math.MaxInt - 1
	case s.over != nil:
		return s.over.Load() / leg.Heavy // a session or two is no reason to leave the quickest
	}
	return 0
}

// side is the strands towards one end, and the bytes that are sent on them.
type side struct {
	strands []*strand
	lead    *strand // it gets every byte
	total   uint64
	log     []byte // all bytes so far, while a strand may still join
}

// write may overwrite data.
func (s *side) write(data, scratch []byte) {
	after := s.total + uint64(len(data))
	for _, other := range s.strands {
		if other != s.lead && !other.muted && other.sent == s.total && after <= copied {
			other.sent = after
			other.end.Write(append(scratch[:0], data...))
		}
	}
	s.total, s.lead.sent = after, after
	s.lead.end.Write(data)
	if s.total < copied && s.total+flow.MaxRecord > copied {
		s.lead = nil // this is the last chance to take a less loaded one
	}
}

// leader returns the strand that gets every byte: the least loaded of those that have missed none.
func (s *side) leader() *strand {
	if s.lead != nil && !s.lead.end.Closed() {
		return s.lead
	}
	s.lead = nil
	least := math.MaxInt
	for _, candidate := range s.strands {
		if candidate.sent != s.total || candidate.end.Closed() {
			continue
		}
		if load := candidate.load(); load < least {
			s.lead, least = candidate, load
		}
	}
	return s.lead
}

// prune drops the strands that have ended. With drain, a strand stays until all
// that came on it has been read.
func (s *side) prune(drain bool) {
	s.strands = slices.DeleteFunc(s.strands, func(t *strand) bool {
		ended := t.end.Closed() && (!drain || t.hope != replied || t.end.Buffered() == 0)
		if ended {
			t.end.Close()
		}
		return ended
	})
}

// goesOn reports whether a strand can take the next byte, or has last ones to give.
func (s *side) goesOn() bool {
	return slices.ContainsFunc(s.strands, func(t *strand) bool { return t.sent == s.total || t.end.Closed() })
}
