package slowlines

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// narrowSite is a site on 1 Mbit/s, which all other routers read.
type narrowSite struct {
	*nodemesh.Router
	block claim.Address
	rand  *rand.Rand
}

// pagesASecond is what such a line carries of pages of 50 KiB, with their filler and all headers.
const pagesASecond = 2.1

func newNarrowSite(t *testing.T) *narrowSite {
	m := nodemesh.New(t, 20, 11).Start()
	s := &narrowSite{m.Routers[0], m.Routers[0].Claim(2), rand.New(rand.NewPCG(11, 1))}
	m.Routers[10].Fetch(s.block, 50).From(s.Router, nodemesh.Promised)
	s.ByteTime, s.Requests = 8*time.Microsecond, 0
	return s
}

// ask has readers ask for so many times what the line carries. They come evenly, since a random half minute can be a third busier than the mean.
func (s *narrowSite) ask(times float64, length time.Duration) (pages []*nodemesh.Fetch) {
	m := s.Mesh
	for until := m.Loop.Now() + length; m.Loop.Now() < until; {
		pages = append(pages, m.Routers[1+s.rand.IntN(len(m.Routers)-1)].Fetch(s.block, 50))
		m.Run(time.Duration(float64(time.Second) / times / pagesASecond))
	}
	return pages
}

func whole(pages []*nodemesh.Fetch) (n int) {
	for _, page := range pages {
		if errors.Is(page.Err, io.EOF) {
			n++
		}
	}
	return n
}

// expectQuick wants every page in time, and the middle one within the given time.
func expectQuick(t *testing.T, pages []*nodemesh.Fetch, median time.Duration) {
	t.Helper()
	var took []time.Duration
	for i, page := range pages {
		if err := page.Late(); err != nil {
			t.Fatalf("page %d: %v", i, err)
		}
		took = append(took, page.Took)
	}
	slices.Sort(took)
	if t.Log(took[len(took)/2]); took[len(took)/2] > median {
		t.Errorf("half of the pages took over %v", took[len(took)/2])
	}
}

func TestAnOverloadedSiteAnswersOrRefusesInTimeAndIsSoonQuickAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, times := range []float64{2, 10} {
		t.Run(fmt.Sprint(times, " times"), func(t *testing.T) {
			t.Parallel()
			s := newNarrowSite(t)
			crowd := s.ask(times, time.Minute)
			if finished := whole(crowd); float64(finished) < 0.8*60*pagesASecond {
				t.Errorf("%d pages were finished in a minute", finished)
			}
			crowd = append(crowd, s.ask(0.7, nodemesh.Promised)...)
			later := s.ask(0.7, 30*time.Second)
			expectQuick(t, later, lateAfter)
			for i, page := range crowd {
				if ended := errors.Is(page.Err, io.EOF) || errors.Is(page.Err, session.ErrOverloaded); !ended || page.Took > nodemesh.Promised {
					t.Fatalf("page %d has %d bytes and %v, after %v", i, page.Body.Len(), page.Err, page.Took)
				}
			}
			if served := whole(crowd) + len(later); s.Requests != served {
				t.Errorf("the program has read %d requests, and %d were served", s.Requests, served)
			}
		})
	}
}

// lateAfter is when a holder counts a page as late.
const lateAfter = 5 * time.Second

func TestNewPagesAreSoonQuickWhateverTheBacklogOfAnOutage(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newNarrowSite(t)
	s.Kill()
	s.ask(3, time.Minute)
	s.Start()
	s.ask(0.7, nodemesh.Promised)
	expectQuick(t, s.ask(0.7, 30*time.Second), lateAfter)
}
