package flow

import (
	"runtime"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// gate returns a switch with as many idle flows passing through as it may have.
func gate(tb testing.TB) *Switch {
	tb.Helper()
	s, buf := newChain().switches[1], make([]byte, 1400)
	for i := range maxPorts {
		open := Frame{Kind: KindOpen, Label: Label(2 * i), Address: claim.Address{byte(i), byte(i>>8) & 3}}
		if err := s.Receive(back, open.Append(nil)); err != nil {
			tb.Fatal(err)
		}
		s.Fill(ahead, buf)
	}
	for now := time.Duration(0); now < 4*restTime; now += sleepGap {
		s.Loop.Advance(now)
		s.Loop.Run()
	}
	return s
}

// The router does nothing else meanwhile, and its tunnels go down after 0.9 s.
func BenchmarkAGateStandsStill(b *testing.B) {
	for name, work := range map[string]func(*Switch){
		"shedding bytes": func(s *Switch) { s.shedBytes(s.links[ahead], toFriend, 0) },
		"shedding flows": func(s *Switch) { s.flows += maxPorts; s.limitFlows() },
		"collecting":     func(s *Switch) { runtime.GC(); runtime.KeepAlive(s) },
		"losing a link":  func(s *Switch) { s.Down(ahead) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				s := gate(b)
				runtime.GC()
				b.StartTimer()
				work(s)
			}
		})
	}
}
