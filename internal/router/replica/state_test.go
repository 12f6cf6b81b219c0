package replica

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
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

// When the first holder fails, each follower says for another moment that it hears that. One that stops for that word has had the others' already.
func TestAFollowerThatHasLostTouchGoesOnBesideOneThatServes(t *testing.T) {
	for what, c := range map[string]struct {
		change func(*Position)
		serves bool
	}{
		"the other is acknowledged":  {func(*Position) {}, true},
		"it is only vouched for":     {func(p *Position) { p.Trust = false }, false},
		"it has stopped":             {func(p *Position) { p.Serving = false }, false},
		"it lacks what this one has": {func(p *Position) { p.Seen = nil }, false},
	} {
		w := newWorld(2)
		for _, step := range parseStory(t, "2; crash 2, 10s; edit a, 30s; crash 0, 10s; restart 2, 30s").steps {
			step.do(w)
			step.then.do(w)
		}
		r := w.routers[2]
		for _, m := range r.s.Meetings {
			other := r.s.own(m.Line)
			other.Told = new(*other.Told)
			c.change(other.Told)
		}
		r.s.LoseTouch()
		if r.step(); r.s.Serving() != c.serves {
			t.Errorf("%s, and this one serves: %v", what, r.s.Serving())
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

// amidAnEdit returns a follower that has merged an edit whose bytes it lacks, and its state from before that.
func amidAnEdit(t *testing.T) (now Follower, before State) {
	w := newWorld(1)
	r := w.routers[1]
	r.faults[slowCopy], before = true, r.s
	w.say(0, true)
	if w.run(2*time.Second, nil); len(r.s.pasts) != 1 {
		t.Fatalf("it has %d earlier editions", len(r.s.pasts))
	}
	return r.s.AsFollower(), before
}

// Only a signpost, or another follower's notice, can have published the changes past it.
func TestAFollowerWithoutALeaseKeepsNoEditionThatMayHaveBeenReplaced(t *testing.T) {
	for what, change := range map[string]func(now Follower){
		"":                 func(Follower) {},
		"another follower": func(now Follower) { now.Unlisted = []home.Key{keyOf(2)} },
		"a signpost": func(now Follower) {
			first := now.Holder
			first.Begin(edition.Run{9})
			first.Prepare(false, 1, func(uint64, edition.Sum) edition.SignpostID { return edition.SignpostID{9} })
			must(0, now.Merge(first.Edition().Since(now.Vector())))
		},
	} {
		for _, leased := range []bool{true, false} {
			f, before := amidAnEdit(t)
			if f.pasts = nil; !leased {
				before.lease = lease{}
			}
			change(f)
			if f.noteMerge(before.AsFollower(), nil); (len(f.pasts) > 0) != (leased || what == "") {
				t.Errorf("with %q and a lease: %v, it keeps %d", what, leased, len(f.pasts))
			}
		}
	}
}

func TestASignpostThatOutrunsItsAcknowledgementOnlyPausesAnEarlierEdition(t *testing.T) {
	f, _ := amidAnEdit(t)
	earlier, _ := f.Shows(pathOf(0))
	trusted, _ := f.Trusted()
	f.Distrust()
	f.Vouch()
	f.keepMoving()
	if got, shown := f.Shows(pathOf(0)); shown {
		t.Errorf("it shows %v, although the first holder may take it to be stopped", got)
	}
	f.Trust(trusted)
	if got, shown := f.Shows(pathOf(0)); !shown || got != earlier {
		t.Errorf("once it is acknowledged, it shows %v: %v", got, shown)
	}
}
