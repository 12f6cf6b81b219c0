package census

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// remembering returns a mature census of so many doors, which all have routes.
func remembering(t testing.TB, doors int) (c *Census, origins []claim.Origin) {
	network, source := claim.NetworkNamed("test"), rand.NewChaCha8([32]byte{})
	c = New(new(sched.Loop), route.New(route.Config{Network: network, Rand: source}), source, func() {})
	for i := range doors {
		origin, _ := claim.NewDoor(network, [32]byte{byte(i), byte(i >> 8)})
		if err := c.table.Originate(0, origin); err != nil {
			t.Fatal(err)
		}
		origins, c.Known = append(origins, origin), append(c.Known, Known{Door: origin.Claim.Address(network)})
	}
	slices.SortFunc(origins, func(a, b claim.Origin) int { return a.Claim.Address(network).Compare(b.Claim.Address(network)) })
	slices.SortFunc(c.Known, func(a, b Known) int { return a.Door.Compare(b.Door) })
	c.Rounds = matureAfter
	c.table.Tick(time.Second)
	return c, origins
}

func TestACutIsSeenAtOnceThoughDoorsAreSeldomCounted(t *testing.T) {
	const doors, steps = 90, 600
	c, origins := remembering(t, doors)
	chance, calm, counts, cuts := rand.New(rand.NewPCG(1, 1)), 0, 0, 0
	for step := range steps {
		now, i := time.Duration(step+1)*time.Minute, chance.IntN(doors)
		// A tenth of the doors come and go, and later most of them go.
		if leaves := chance.IntN(10) < 1+8*(2*step/steps); leaves {
			c.table.Withdraw(now, c.Known[i].Door)
		} else if err := c.table.Originate(now, origins[i]); err != nil {
			t.Fatal(err)
		}
		c.table.Tick(now + time.Second)
		c.Review(true)
		cutOff, inIsland, counted := c.CutOff(), c.InIsland(), c.absent != nil
		exact := *c
		if exact.present = 0; cutOff != exact.CutOff() || inIsland != (exact.absences().lost+exact.absences().repairing > doors/2) {
			t.Fatalf("at step %d, with %+v absent: cut off %v, in an island %v", step, exact.absences(), cutOff, inIsland)
		}
		if inIsland {
			cuts++
		}
		if step < steps/2 {
			if calm++; counted {
				counts++
			}
		}
	}
	if counts > calm/10 || cuts == 0 {
		t.Errorf("the doors were counted in %d of %d calm reviews, and %d found an island", counts, calm, cuts)
	}
}

func BenchmarkAReviewAmong2400Doors(b *testing.B) {
	c, _ := remembering(b, 2400)
	for b.Loop() {
		c.Review(true)
		c.CutOff()
	}
}

// On either side of a split, each review counts the doors.
func BenchmarkAReviewInASplit(b *testing.B) {
	c, _ := remembering(b, 900)
	for _, d := range c.Known[:360] {
		c.table.Withdraw(time.Second, d.Door)
	}
	c.table.Tick(time.Minute)
	for b.Loop() {
		c.Review(true)
		c.CutOff()
	}
}
