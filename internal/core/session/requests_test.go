package session

import (
	"fmt"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// readAll returns what a visitor's program gets by reading now.
func readAll(s *Stream) string {
	buffer := make([]byte, 100)
	n, _ := s.Read(buffer)
	return string(buffer[:n])
}

// programs counts the requests that each holder's program reads.
type programs map[*Manager]int

func (p programs) read(visitors []*Stream) {
	for _, visitor := range visitors {
		if readAll(visitor) != "" {
			p[visitor.visitor.m]++
		}
	}
}

// orders returns every order of the events in which each of the chains keeps its own.
func orders(chains ...[]string) (all [][]string) {
	for i, chain := range chains {
		if len(chain) == 0 {
			continue
		}
		rest := slices.Clone(chains)
		rest[i] = chain[1:]
		for _, tail := range orders(rest...) {
			all = append(all, append([]string{chain[0]}, tail...))
		}
	}
	if all == nil {
		return [][]string{nil}
	}
	return all
}

// A holder gives a stream back unread, and its reader starts again at the next one, which a takeover asks too.
func TestARequestIsReadOnceInEveryOrderOfItsTakeoverAndItsReturn(t *testing.T) {
	long.Test(t)
	for how, giveBack := range map[string]func(*Stream){
		"its holder stops":     func(s *Stream) { s.visitor.m.Leave(); s.SendOn() },
		"its program is down":  (*Stream).Refuse,
		"its holder is behind": (*Stream).SendOn,
	} {
		for _, early := range []string{"", strayRequest} {
			for _, order := range orders([]string{"takeover", "read takeover", "end takeover"}, []string{"return", "read first", "end first"}) {
				r, read := newRig(), programs{}
				all := r.holders(2)
				s := r.dialFirstHolder(Service{Port: 80}, early)
				_, _ = s.Write([]byte(strayRequest[len(early):]))
				r.step(second)
				own := r.accepted[0]
				takeover := s.DialAnother(s)
				takeover.Reopen([]byte(strayRequest))
				held := true
				r.blocked = func(p *path) bool {
					return held && slices.ContainsFunc(takeover.attachments, func(a *attachment) bool { return a.way == Way(p) })
				}
				visitorsOf := func(of *Stream) []*Stream {
					return slices.DeleteFunc(slices.Clone(r.accepted), func(v *Stream) bool { return v.visitor.m != all[1] || v.id != of.id })
				}
				end := func(of *Stream) {
					for _, v := range visitorsOf(of) {
						v.Close()
					}
				}
				for _, event := range order {
					map[string]func(){
						"takeover": func() { held = false }, "return": func() { giveBack(own); all[0] = nil },
						"read takeover": func() { read.read(visitorsOf(takeover)) }, "end takeover": func() { end(takeover) },
						"read first": func() { read.read(visitorsOf(s)) }, "end first": func() { end(s) },
					}[event]()
					r.step(second / 2)
				}
				for range 5 * second {
					r.step(1)
					read.read(r.accepted[1:])
				}
				if read[all[1]] != 1 {
					t.Errorf("%s, early data %q, %q: the program has read the request %d times", how, early, order, read[all[1]])
				}
			}
		}
	}
}

// The first holder's reply arrives, but the request behind it does not until a takeover has been read.
func TestAStreamThatIsGivenBackDoesNotRepeatItsTakeover(t *testing.T) {
	for name, giveBack := range map[string]func(*rig, *Manager){
		"the holder stops":       func(_ *rig, first *Manager) { first.Leave() },
		"the holder tires of it": func(r *rig, _ *Manager) { r.step(30 * second) },
		"the holder keeps it":    func(*rig, *Manager) {},
	} {
		r, read := newRig(), programs{}
		all := r.holders(2)
		s := r.reader.Dial(readersLink, Service{Port: 80}, nil)
		s.Prefer(0)
		r.blocked = func(p *path) bool { return s.Established() && p.try.Pick%2 == 0 }
		r.step(second)
		_, _ = s.Write([]byte(strayRequest))
		r.breakPaths()
		for i := 0; i < 20*second && !s.Missing(); i++ {
			r.step(1)
		}
		takeover := s.DialAnother(s)
		takeover.Reopen([]byte(strayRequest))
		r.step(second)
		read.read(r.accepted)
		giveBack(r, all[0])
		r.blocked = nil
		r.breakPaths()
		for range 20 * second {
			r.step(1)
			read.read(r.accepted)
		}
		if read[all[1]] != 1 || takeover.Err() != nil {
			t.Errorf("%s: the second program has read the request %d times, and the takeover has %v", name, read[all[1]], takeover.Err())
		}
	}
}

// A relay holds the first stream's hello up, and its early data comes before or after the takeover has been read.
func TestAHelloThatItsTakeoverHasOvertakenReachesNoProgram(t *testing.T) {
	for _, order := range orders([]string{"takeover", "read"}, []string{"hello", "read"}) {
		r, read := newRig(), programs{}
		all := r.holders(2)
		r.clock += 30
		s := r.reader.Dial(readersLink, Service{Port: 80}, []byte(strayRequest))
		s.Prefer(1)
		r.step(second)
		slow := r.hellos[0]
		all[1] = nil
		for _, event := range order {
			switch event {
			case "takeover":
				s.DialAnother(s).Reopen([]byte(strayRequest))
			case "hello":
				r.picked(0)
				r.serve(slow)
			default:
				read.read(r.accepted)
			}
			r.step(second)
		}
		if read[all[0]] != 1 {
			t.Errorf("%q: the program has read the request %d times", order, read[all[0]])
		}
	}
}

func TestAFolderMayBeAskedTheSameRequestAgain(t *testing.T) {
	r, read := newRig(), programs{}
	r.server.Repetition = func(claim.Address, Service) Repetition { return AtAnyHolder }
	s := r.dialFirstHolder(Service{Port: 80}, strayRequest)
	r.step(second)
	read.read(r.accepted)
	s.DialAnother().Reopen([]byte(strayRequest))
	r.step(second)
	if read.read(r.accepted); read[r.server] != 2 {
		t.Errorf("it has been asked %d times", read[r.server])
	}
}

// Requests whose readers know where they went must not push out the few whose readers do not.
func TestABusyHolderRemembersAStrayHello(t *testing.T) {
	r, all, s, stray := withStray(t)
	stray.Abort()
	for i := range 2*maxSpent + 1 {
		var family streamID
		copy(family[:], fmt.Sprint(i))
		all[0].requests.lately.add(family, r.loop.Now())
	}
	s.DialAnother(s).Reopen([]byte(strayRequest))
	if r.step(second); len(r.accepted) != 2 {
		t.Errorf("the programs have had %d visitors", len(r.accepted))
	}
}
