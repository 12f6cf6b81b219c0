package replica

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The rules for imports cannot see these.
func TestThePackageHasNoClockOrGoroutine(t *testing.T) {
	impure := regexp.MustCompile(`(?m)\btime\.(Now|Since|Until|After|Sleep|New|Tick)|^\s*go `)
	for _, name := range must(filepath.Glob("*.go")) {
		if found := impure.Find(must(os.ReadFile(name))); found != nil && !strings.HasSuffix(name, "_test.go") {
			t.Errorf("%s has %q", name, found)
		}
	}
}

// A router steps its holder whenever it likes, also between hearing a message and taking it.
func TestAStepAmidAMessageEndsNoVouching(t *testing.T) {
	w := newWorld(2)
	for _, step := range parseStory(t, "2; crash 2, 10s; edit a, 30s; crash 0, 10s; restart 2, 30s").steps {
		step.do(w)
		step.then.do(w)
	}
	r := w.routers[2]
	if !r.s.ServesUnacknowledged() || len(r.s.Met()) != 1 {
		t.Fatal("the follower is not vouched for by another")
	}
	other := r.s.Met()[0]
	for _, hearsFirst := range []bool{true, false} {
		theirs := *other.Told
		theirs.HearsFirst = hearsFirst
		intake := must(r.s.Hear(other.Line, &News{Position: &theirs}))
		r.step()
		r.s.Taken(other.Line, intake)
		if r.step(); r.s.Serving() == hearsFirst {
			t.Errorf("the other hears the first holder: %v, and this one serves: %v", hearsFirst, r.s.Serving())
		}
	}
}

func TestAFollowerThatDoesNotServeIsNotInStep(t *testing.T) {
	w := newWorld(1)
	first := w.routers[0].s.AsFirst()
	m := *first.With(keyOf(1))
	if !first.HasAll(&m) {
		t.Fatal("the story does not begin in step")
	}
	m.Told = new(*m.Told)
	if m.Told.Serving = false; first.HasAll(&m) {
		t.Error("one that has all files is in step, although it serves nobody")
	}
}
