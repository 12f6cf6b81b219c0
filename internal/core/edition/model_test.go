package edition

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

var (
	depth   = flag.Int("depth", 3, "try every story of up to this many steps")
	stories = flag.Int("stories", 300, "the number of seeded random stories")
	steps   = flag.Int("steps", 60, "the steps in each random story")
	strict  = flag.String("strict", "", "an excuse to withdraw")
	told    = flag.String("story", "", "play only this story, as a failure prints it")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // the model makes much garbage and keeps little
	m.Run()
}

var actions = actionsOn(paths)

// A story is a list of actions.
type story []*action

func (s story) String() string {
	var names []string
	for _, a := range s {
		names = append(names, a.name)
	}
	return strings.Join(names, "; ")
}

func parseStory(t *testing.T, text string) (s story) {
	t.Helper()
	for name := range strings.SplitSeq(text, "; ") {
		at := slices.IndexFunc(actions, func(a action) bool { return a.name == name })
		if at < 0 {
			t.Fatalf("there is no step %q", name)
		}
		s = append(s, &actions[at])
	}
	return s
}

// step takes one action, after which the routers see the mesh and scan. The model's small numbers bound a story.
func (w *world) step(a *action) (broken string, taken bool) {
	if w.runs > 200 || w.made > 55 || w.words > 200 || len(w.stamps) > 45 {
		return "", false
	}
	next := *w
	if !a.do(&next) {
		return "", false
	}
	next.run()
	*w = next
	return w.checkNow(), true
}

// play returns the invariant that a story breaks, if any.
func (s story) play(planted faults) string {
	w := start(planted)
	for _, a := range s {
		if broken, _ := w.step(a); broken != "" {
			return broken
		}
	}
	return w.checkLater()
}

// shrink leaves out one or two steps at a time, for as long as the same invariant breaks.
func (s story) shrink(planted faults, broken string) story {
	for j := range s {
		for i := j; i >= 0; i-- {
			less := slices.Delete(slices.Clone(s), j, j+1)
			if i != j {
				less = slices.Delete(less, i, i+1)
			}
			if less.play(planted) == broken {
				return less.shrink(planted, broken)
			}
		}
	}
	return s
}

// findings has the shortest story that was found for each broken invariant.
type findings struct {
	sync.Mutex
	planted  faults
	count    map[string]int
	shortest map[string]story
}

func newFindings(planted faults) *findings {
	return &findings{planted: planted, count: map[string]int{}, shortest: map[string]story{}}
}

func (f *findings) note(broken string, s story) {
	f.Lock()
	defer f.Unlock()
	if f.count[broken]++; f.count[broken] > 20 {
		return
	}
	s = s.shrink(f.planted, broken)
	if f.shortest[broken] == nil || len(s) < len(f.shortest[broken]) {
		f.shortest[broken] = slices.Clone(s)
	}
}

func (f *findings) report(t *testing.T) {
	t.Helper()
	for broken, s := range f.shortest {
		t.Errorf("%s is broken %d times, as by: %s", broken, f.count[broken], s)
	}
}

func wander(seed uint64, urn story, found *findings) (taken int) {
	random, w := rand.New(rand.NewPCG(seed, 1)), start(found.planted)
	var s story
	for try := 0; try < 20**steps && len(s) < *steps; try++ {
		a := urn[random.IntN(len(urn))]
		broken, taken := w.step(a)
		if !taken {
			continue
		}
		s = append(s, a)
		if broken == "" {
			broken = w.checkLater()
		}
		if broken != "" {
			found.note(broken, s)
			break
		}
	}
	return len(s)
}

func TestRandomStories(t *testing.T) {
	long.Test(t)
	if *told != "" {
		if broken := parseStory(t, *told).play(faults{strict: *strict}); broken != "" {
			t.Errorf("%s is broken", broken)
		}
		return
	}
	t.Parallel()
	var urns [2]story // a story that keeps to two files meets more of their rare states
	for i, list := range []actionList{actionsOn(2), actions} {
		for a := range list {
			urns[i] = append(urns[i], slices.Repeat(story{&list[a]}, list[a].weight)...)
		}
	}
	found, workers, count := newFindings(faults{strict: *strict}), runtime.GOMAXPROCS(0), *stories
	if long.SkipHeavy() {
		count /= 10
	}
	taken := make([]int, workers)
	var all sync.WaitGroup
	for worker := range workers {
		all.Go(func() {
			for seed := worker; seed < count; seed += workers {
				taken[worker] += wander(uint64(seed), urns[seed%3/2], found)
			}
		})
	}
	all.Wait()
	total := 0
	for _, n := range taken {
		total += n
	}
	t.Logf("%d stories, %d steps", count, total)
	found.report(t)
}

// key knows a state by a hash of 64 bits.
func (w *world) key(seed maphash.Seed) uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	maphash.WriteComparable(&h, w.plain)
	disks := []*disk{&w.oldDisk, &w.oldFollower}
	for i := range w.r {
		maphash.WriteComparable(&h, w.r[i].status)
		disks = append(disks, &w.r[i].disk, &w.r[i].stored)
	}
	for _, d := range disks {
		maphash.WriteComparable(&h, d.beside)
		maphash.WriteComparable(&h, [...]any{d.caughtUp, d.mesh, d.named, d.posted, d.displaced, d.vouched, len(d.runs)})
		h.Write(d.AppendUpdate([]byte{0}, &Holder{}))
	}
	for _, g := range w.stamps {
		maphash.WriteComparable(&h, g)
	}
	fmt.Fprint(&h, w.mirror)
	return h.Sum64()
}

func TestEveryShortStory(t *testing.T) {
	long.Test(t)
	if *told != "" {
		return
	}
	t.Parallel()
	found, list, most := newFindings(faults{strict: *strict}), actionsOn(2), *depth
	if long.SkipHeavy() {
		most--
	}
	seed, left := maphash.MakeSeed(), map[uint64]int{}
	var visit func(w *world, s story)
	visit = func(w *world, s story) {
		for a := range list {
			next := *w
			broken, taken := next.step(&list[a])
			if !taken {
				continue
			}
			s, key := append(s, &list[a]), next.key(seed)
			had, known := left[key]
			if !known && broken == "" {
				broken = next.checkLater()
			}
			switch rest := most - len(s); {
			case broken != "":
				found.note(broken, s)
				left[key] = most
			case !known || rest > had:
				left[key] = rest
				if rest > 0 {
					visit(&next, s)
				}
			}
		}
	}
	visit(new(start(found.planted)), nil)
	t.Logf("%d states within %d steps of %d kinds", len(left), most, len(list))
	found.report(t)
}
