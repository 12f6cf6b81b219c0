package witness

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/virtual"
)

const day = 24 * 60 * 60

// settled returns a router whose clock and witnesses are wrong by so much, ten seconds after its start.
func settled(secret byte, own, witnesses int64) *rig {
	r := newRig(own, witnesses, witnesses, witnesses)
	r.disguise = newDisguise([32]byte{secret}, r.Wall())
	virtual.Pass(&r.loop, 10*time.Second)
	return r
}

func (r *rig) hear(w Word) { r.friends = append(r.friends, Told(&r.loop, w)) }

func (r *rig) word() Word {
	w, _ := r.News(Telling{})
	return w
}

func (r *rig) isWrongBy(seconds int64) bool { return within(r.Unix()-r.right(), seconds, 1) }

func TestOnlyAllFriendsTogetherOverruleWitnesses(t *testing.T) {
	type clocks struct{ own, witnesses int64 }
	for name, c := range map[string]struct {
		clocks
		friends []clocks
		want    int64
	}{
		"the mesh keeps a wrong time":       {clocks{0, -day}, []clocks{{0, -day}, {0, -day}}, 0},
		"one friend has got over it":        {clocks{0, -day}, []clocks{{0, -day}, {0, 0}}, 0},
		"it has drawn slow witnesses":       {clocks{0, -day}, []clocks{{0, 0}, {3600, 0}}, 0},
		"one friend's clock is still wrong": {clocks{0, -day}, []clocks{{0, -day}, {0, -day}, {-day, -day}}, -day},
		"it has one friend":                 {clocks{day, 0}, []clocks{{day, 0}}, 0},
		"two of three friends echo it":      {clocks{day, 0}, []clocks{{day, 0}, {day, 0}, {0, 0}}, 0},
		"its clock is a little wrong":       {clocks{9, 0}, []clocks{{9, 0}, {9, 0}}, 0},
		"its clock is just far off":         {clocks{farOff + 2, 0}, []clocks{{2, 0}, {2, 0}}, 0},
		"all friends say a third time":      {clocks{day, 0}, []clocks{{777, 777}, {777, 777}}, 0},
	} {
		for secret := range byte(20) {
			r := settled(secret, c.own, c.witnesses)
			for i, f := range c.friends {
				r.hear(settled(4*secret+byte(i), f.own, f.witnesses).word())
			}
			if virtual.Pass(&r.loop, time.Hour); !r.isWrongBy(c.want) {
				t.Errorf("%s: the time is wrong by %d s", name, r.Unix()-r.right())
			}
		}
	}
}

// Whatever they say, the door's answer stays the same.
func TestNoFriendsCanMarkTheDoorOfARightRouter(t *testing.T) {
	r := settled(1, 0, 0)
	for lie := int64(-cycle); lie <= cycle; lie++ {
		r.friends = nil
		for range 3 {
			r.hear(Word{r.right() + lie, rest(r.right() + lie)})
		}
		if r.Unix() != r.right() {
			t.Fatalf("a lie of %d s shows", lie)
		}
	}
}

func TestAWordShowsNeitherAWrongClockNorASmallError(t *testing.T) {
	if _, ok := newRig(day).News(Telling{}); ok {
		t.Error("a router without witnesses tells its own clock")
	}
	shifts, tenths := map[int64]bool{}, map[uint16]bool{}
	for secret := range byte(200) {
		r := settled(secret, 0, 0)
		right, wrong := r.word(), settled(secret, -3*day, 0).word()
		if !within(wrong.Agreed, right.Agreed, 1) {
			t.Fatalf("a wrong clock moves the time by %d s", wrong.Agreed-right.Agreed)
		}
		shifts[right.Agreed-r.right()], tenths[rest(int64(right.Rest)-right.Agreed)/(cycle/10+1)] = true, true
	}
	if len(shifts) != 2*mostShift+1 || len(tenths) != 10 {
		t.Errorf("right clocks show %d shifts, and rests in %d tenths of the cycle", len(shifts), len(tenths))
	}
}

func TestAWordIsRepeatedHourlyAndWhenItChanges(t *testing.T) {
	r := settled(1, 0, 0)
	last := Told(&r.loop, r.word())
	for _, step := range []struct {
		wait time.Duration
		own  int64
		news bool
	}{{59 * time.Minute, 0, false}, {0, 600, true}, {time.Minute, 0, true}} {
		virtual.Pass(&r.loop, step.wait)
		r.own = step.own
		if _, news := r.News(last); news != step.news {
			t.Errorf("%+v", step)
		}
	}
}

func TestAFriendCannotConfirmAGuessAtAWrongClock(t *testing.T) {
	const seenOnASite = -777
	matches := func(own int64) bool {
		w := settled(1, own, 0).word()
		return w.restWithin(w.Agreed+seenOnASite, 2)
	}
	var breach error
	if matches(seenOnASite) && !matches(0) {
		breach = errors.New("only the site's router matches")
	}
	knownbug.Expect(t, "friend-can-test-a-clocks-error", breach)
}
