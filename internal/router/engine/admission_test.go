package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream"
)

// crowd asks for places every 10 ms, has each answered after a delay, and counts the verdicts.
func crowd(a *admission, asks int, lateness time.Duration, answer func(openings int) time.Duration) (granted, refused, most int) {
	now, due := time.Unix(1, 0), map[*place]time.Time{}
	var places []*place
	for step := range asks + 1000 {
		if now = now.Add(10 * time.Millisecond); step < asks {
			places = append(places, a.ask(claim.Link{}, now))
		}
		a.rang(lateness, now)
		for _, p := range places {
			if len(p.verdict) > 0 {
				if errors.Is(<-p.verdict, stream.ErrOverloaded) {
					refused++
				} else {
					granted, due[p] = granted+1, now.Add(answer(a.openings))
				}
			}
			if at, ok := due[p]; ok && !now.Before(at) {
				delete(due, p)
				a.leave(p, now)
			}
		}
		most = max(most, a.openings)
	}
	return granted, refused, most
}

func TestOnlyAStarvedRouterWithLateAnswersRefusesConnections(t *testing.T) {
	const asks = 1000
	queueing := func(openings int) time.Duration { return time.Duration(openings) * 200 * time.Millisecond }
	for name, test := range map[string]struct {
		lateness time.Duration
		answer   func(int) time.Duration
		refuses  bool
	}{
		"a slow mesh":                    {time.Millisecond, func(int) time.Duration { return 3 * time.Second }, false},
		"a busy machine on a slow mesh":  {15 * time.Millisecond, func(int) time.Duration { return 3 * time.Second }, false},
		"a starved router that keeps up": {50 * time.Millisecond, func(int) time.Duration { return 200 * time.Millisecond }, false},
		"an overload":                    {50 * time.Millisecond, queueing, true},
	} {
		var a admission
		granted, refused, most := crowd(&a, asks, test.lateness, test.answer)
		if granted+refused != asks || a.openings != 0 || (refused > 0) != test.refuses || test.refuses && (most > 2*firstOpenings || granted < 40) {
			t.Errorf("%s: %d granted, %d at once, %d refused, and %d places are still taken", name, granted, most, refused, a.openings)
		}
	}
}

func TestABurstThatAStarvedRouterSoonWorksOffIsNotRefused(t *testing.T) {
	const asks = 120
	var a admission
	answers := 0
	granted, refused, _ := crowd(&a, asks, 50*time.Millisecond, func(int) time.Duration {
		if answers++; answers <= firstOpenings {
			return 2 * lateAnswer
		}
		return 100 * time.Millisecond
	})
	if granted != asks {
		t.Errorf("%d granted, and %d refused", granted, refused)
	}
}

func TestABacklogGoesGraduallyOnceTheRouterIsNoLongerStarved(t *testing.T) {
	now := time.Unix(1, 0)
	a := admission{starvedUntil: now.Add(time.Second)}
	for range mostWaiting {
		a.ask(claim.Link{}, now)
	}
	if a.decide(now.Add(2 * time.Second)); a.openings > firstOpenings {
		t.Errorf("%d went at once", a.openings)
	}
	if a.decide(a.starvedUntil.Add(longestHold)); len(a.waiting) > 0 {
		t.Errorf("%d still wait", len(a.waiting))
	}
}

func TestASwampedRouterHoldsBackThroughPausesInItsStarvation(t *testing.T) {
	now := time.Unix(1, 0)
	a := admission{starvedUntil: now.Add(time.Second)}
	for range 2 * mostWaiting {
		a.ask(claim.Link{}, now)
		a.rang(2*starvedAbove, now)
	}
	if !a.starved(now.Add(2*starvedFor)) || a.starved(now.Add(longestHold)) {
		t.Errorf("it counts as starved for %v", a.starvedUntil.Sub(now))
	}
}

func TestNewerConnectionsKeepNoOlderOneWaitingForEver(t *testing.T) {
	now := time.Unix(1, 0)
	a := admission{starvedUntil: now.Add(time.Hour), limit: 1, openings: firstOpenings}
	var older []*place
	for range 12 {
		older = append(older, a.ask(claim.Link{}, now))
	}
	for range 4 * len(older) {
		a.ask(claim.Link{}, now)
		a.openings = a.places(now) - 1 // one place is free again
		a.decide(now)
	}
	if i := slices.IndexFunc(older, func(p *place) bool { return len(p.verdict) == 0 }); i >= 0 {
		t.Errorf("connection %d still waits", i)
	}
}

// A page takes two round trips, and so about two seconds on a large mesh, however few are asked for.
func TestAStarvedRouterKeepsUpWithTwoPagesASecond(t *testing.T) {
	const gap, openAtOnce = 500 * time.Millisecond, 4
	now := time.Unix(1, 0)
	a := admission{starvedUntil: now.Add(time.Hour)}
	var open []*place
	for page := range 100 {
		if now = now.Add(gap); len(open) == openAtOnce {
			a.leave(open[0], now)
			open = open[1:]
		}
		if open = append(open, a.ask(claim.Link{}, now)); len(a.waiting) > 0 {
			t.Fatalf("page %d is held back", page)
		}
	}
}

// A reader asks for five pages a second, and for every third by a link that has been revoked.
func TestASilentLinkDoesNotKeepAStarvedRouterFromOthers(t *testing.T) {
	const tick, answer = 10 * time.Millisecond, 700 * time.Millisecond
	var a admission
	var places []*place
	var refused int
	var longest time.Duration
	now, silent := time.Unix(1, 0), claim.Link{Block: claim.Address{1}}
	for step := range 60 * time.Second / tick {
		if now = now.Add(tick); step%60 == 0 {
			places = append(places, a.ask(silent, now))
		} else if step%20 == 0 {
			places = append(places, a.ask(claim.Link{}, now))
		}
		a.rang(2*starvedAbove, now)
		for _, p := range places {
			switch stayed := now.Sub(p.granted); {
			case p.link == silent:
				if stayed >= longestStay {
					a.expire(p, now)
				}
			case len(p.verdict) > 0:
				if longest = max(longest, now.Sub(p.asked)); <-p.verdict != nil {
					refused++
				}
			case stayed >= answer && !p.granted.IsZero():
				a.leave(p, now)
			}
		}
	}
	if refused > 0 || longest > 2*longestStay {
		t.Errorf("of the pages that would have come, %d were refused, and one waited for %v", refused, longest)
	}
}
