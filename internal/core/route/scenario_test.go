package route

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lanternwick.org/wick/internal/core/claim"
)

// TestScenarios plays the files in testdata/scenarios, which show every update
// about one door. Routers are called a, b, c and so on. After a deliberate
// change, run it with -rewrite and read the difference.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		s := &scenario{door: fakeDoor(1), muted: map[*end]bool{}}
		datadriven.RunTest(t, path, s.step)
	})
}

type scenario struct {
	*mesh
	door  claim.Origin
	muted map[*end]bool
	began time.Duration
	said  strings.Builder
}

func letter(r *router) string { return string(rune('a' + r.id)) }

// step does one command, lets the mesh come to rest, and returns what was said and the routes.
func (s *scenario) step(t *testing.T, d *datadriven.TestData) string {
	if d.Cmd == "mesh" {
		s.build(t, d.Input)
		return ""
	}
	r := s.routers[d.CmdArgs[0].Key[0]-'a']
	var e *end
	for _, to := range r.ends {
		if len(d.CmdArgs) > 1 && letter(to.peer.router) == d.CmdArgs[1].Key {
			e = to
		}
	}
	s.began = s.now
	s.said.Reset()
	switch d.Cmd {
	case "originate":
		r.mustOriginate(s.door)
	case "withdraw":
		r.withdraw(addressOf(s.door))
	case "cut", "restore":
		s.setCut(e.wire, d.Cmd == "cut")
	case "mute":
		s.muted[e] = true
	case "kill":
		r.kill()
	case "start":
		r.boot()
	default:
		d.Fatalf(t, "unknown command %s", d.Cmd)
	}
	s.run(4 * sweepPeriod)
	if d.HasArg("quietly") {
		s.said.Reset()
	}
	return s.said.String() + s.routes()
}

// build reads lines such as "a b 20ms".
func (s *scenario) build(t *testing.T, links string) {
	last := byte('a')
	for line := range strings.Lines(links) {
		last = max(last, line[0], line[2])
	}
	s.mesh = newMesh(t, 1, int(last-'a')+1)
	for line := range strings.Lines(links) {
		delay, err := time.ParseDuration(strings.TrimSpace(line[4:]))
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range s.join(int(line[0]-'a'), int(line[2]-'a'), delay).ends {
			e.rewrite(func(m *Message) bool {
				if m.Kind == Update && !s.muted[e] {
					fmt.Fprintf(&s.said, "%5d ms  %s>%s  %s\n", (s.now-s.began)/ms, letter(e.router), letter(e.peer.router), describe(m))
				}
				return !s.muted[e]
			})
		}
	}
	s.afterStep = func() {
		if err := s.findLoop(addressOf(s.door)); err != nil {
			t.Fatal(err)
		}
	}
	s.start()
}

func describe(m *Message) string {
	route := "no route"
	if m.Routed {
		route = fmt.Sprint("metric ", m.Metric)
	}
	return route + when(m.HasToken, ", token") + when(m.Record != nil, ", record") + when(m.Named, ", name") +
		when(m.Ask, ", ask") + when(m.Answer, ", answer")
}

func (s *scenario) routes() string {
	var out strings.Builder
	a := addressOf(s.door)
	for _, r := range s.routers {
		if r.table == nil {
			continue
		}
		route := r.route(a)
		out.WriteString(letter(r) + ":" + when(route.Local, " originates") + when(!route.Local && len(route.Hops) == 0, " no route"))
		for _, hop := range route.Hops {
			fmt.Fprintf(&out, " %d by %s;", hop.Metric, letter(r.ends[hop.Friend].peer.router))
		}
		for _, e := range r.ends {
			if e.up && r.reaches(a) != nil && !r.table.Admits(e.friend, a, Rank{noRoute}) {
				out.WriteString(" refuses " + letter(e.peer.router))
			}
		}
		out.WriteString("\n")
	}
	return out.String()
}
