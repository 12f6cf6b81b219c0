package witness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

const (
	zero   = 1_800_000_000
	silent = 1 << 40 // as a door's error
)

// rig is a router among doors, each of whose clocks is wrong by some seconds.
type rig struct {
	*Clock
	loop    sched.Loop
	own     int64
	doors   []int64
	heldUp  time.Duration // each answer is
	friends []Telling
}

type question struct {
	unix int64
	come bool
}

func (q *question) Answer() (int64, bool) { return q.unix, q.come }
func (*question) Close()                  {}

func (r *rig) right() int64 { return zero + int64(r.loop.Now()/time.Second) }

func newRig(own int64, doors ...int64) *rig {
	r := &rig{own: own, doors: doors}
	r.Clock = New(Config{
		Loop: &r.loop, Rand: rand.New(rand.NewPCG(1, 1)), Wall: func() int64 { return r.right() + r.own },
		Friends: func(yield func(Telling) bool) { slices.Values(r.friends)(yield) },
		Doors: func() (all []claim.Address, known int) {
			for i := range r.doors {
				all = append(all, claim.Address{byte(i)})
			}
			return all, len(all)
		},
		Ask: func(door claim.Address, task *sched.Task) Question {
			q := &question{unix: r.right() + r.doors[door[0]]}
			virtual.At(&r.loop, r.loop.Now()+600*time.Millisecond+r.heldUp, func() {
				q.come = r.doors[door[0]] != silent
				r.loop.Wake(task)
			})
			return q
		},
	})
	return r
}

func TestOnlyAMajorityThatAgreesSetsTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		*rig
		wrongBy int64
		vouched bool
	}{
		"all are right":                 {newRig(0, 0, 0, 0, 0, 0), 0, true},
		"the router is nearly right":    {newRig(2, 0, 0, 0, 0, 0), 2, true},
		"the router is wrong":           {newRig(-86400, 0, 0, 0, 0, 0), 0, true},
		"two agree with a wrong router": {newRig(-600, -600, -600, 0, 0, 0), 0, true},
		"two say anything":              {newRig(0, -1<<62, 1<<62, 0, 0, 0), 0, true},
		"the entry passes two liars":    {newRig(0, -600, -600, 0, silent, silent), 0, false},
		"three lie":                     {newRig(0, -600, -600, -600, 0, 0), -600, true},
		"the mesh has one door":         {newRig(50, 0), 0, true},
	} {
		virtual.Pass(&c.loop, 10*time.Second+900*time.Millisecond)
		if _, vouched := c.Started(); vouched != c.vouched || c.Unix()-c.right() < c.wrongBy || c.Unix()-c.right() > c.wrongBy+1 {
			t.Errorf("%s: wrong by %d s; vouched for: %v", name, c.Unix()-c.right(), vouched)
		}
	}
}

func TestAnswersThatAreHeldUpCannotMakeAStartSeemEarlier(t *testing.T) {
	r := newRig(-20, 0, 0, 0, 0, 0)
	r.heldUp = 20 * time.Second
	virtual.Pass(&r.loop, time.Minute)
	if started, vouched := r.Started(); !vouched || started < zero {
		t.Errorf("the start is put at %d s: %v", started-zero, vouched)
	}
	r.heldUp = 0
	if virtual.Pass(&r.loop, 10*time.Minute); max(r.Unix()-r.right(), r.right()-r.Unix()) > 1 {
		t.Errorf("the time stays wrong by %d s", r.Unix()-r.right())
	}
}

func TestAPauseCountsAsAStart(t *testing.T) {
	r := newRig(0, 0, 0, 0)
	virtual.Pass(&r.loop, time.Minute)
	r.doors = []int64{900, 900, 900} // the machine was put back to a snapshot, clocks and all
	r.Restart()
	if _, vouched := r.Started(); vouched {
		t.Error("the earlier witnesses still count")
	}
	virtual.Pass(&r.loop, time.Second)
	if started, vouched := r.Started(); !vouched || started < zero+960 {
		t.Errorf("the start is put at %d s: %v", started-zero, vouched)
	}
}
