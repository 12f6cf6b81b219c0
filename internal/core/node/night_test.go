package node_test

import (
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

const (
	wholeDay = 24 * time.Hour
	// A laptop is on for eight hours of each day, which begin within the first two.
	laptopHours, laptopSpread = 8 * time.Hour, 2 * time.Hour
)

var nights = flag.Int("nights", 1, "how many days the test of nights plays, each of which takes about two minutes")

// A town is a mesh in which a third of the routers are always on.
type town struct {
	*nodemesh.Mesh
	chance   *rand.Rand
	alwaysOn []bool
	wakes    []time.Duration // when in the present day
}

// newTown starts all routers. Those that are always on are joined among themselves, unless they are scattered.
func newTown(t *testing.T, routers int, seed uint64, scattered bool) *town {
	w := &town{Mesh: nodemesh.New(t, routers, seed).Start(), chance: rand.New(rand.NewPCG(seed, 2)), wakes: make([]time.Duration, routers)}
	for i := range routers {
		w.alwaysOn = append(w.alwaysOn, i%3 == 0)
	}
	if scattered {
		w.chance.Shuffle(routers, func(i, j int) { w.alwaysOn[i], w.alwaysOn[j] = w.alwaysOn[j], w.alwaysOn[i] })
	}
	return w
}

// live plays a day. It calls each every half minute, just after laptops have come and gone.
func (w *town) live(each func(hour time.Duration)) {
	for hour := time.Duration(0); hour < wholeDay; hour += promised {
		for i, r := range w.Routers {
			on := w.alwaysOn[i] || hour >= w.wakes[i] && hour < w.wakes[i]+laptopHours
			if on && r.Node == nil {
				r.Start()
			} else if !on {
				r.Kill()
			}
		}
		each(hour)
		w.Run(promised)
	}
	for i := range w.wakes {
		w.wakes[i] = time.Duration(w.chance.Int64N(int64(laptopSpread)))
	}
}

// joinedTo returns the other routers to which a path of awake ones leads.
func (w *town) joinedTo(r *nodemesh.Router) []*nodemesh.Router {
	joined := []*nodemesh.Router{r}
	for i := 0; i < len(joined) && r.Node != nil; i++ {
		for _, f := range joined[i].Friends {
			if friend := w.Routers[f]; friend.Node != nil && !slices.Contains(joined, friend) {
				joined = append(joined, friend)
			}
		}
	}
	return joined[1:]
}

func (w *town) oneOf(routers []*nodemesh.Router) *nodemesh.Router {
	return routers[w.chance.IntN(len(routers))]
}

func TestPagesArriveBetweenJoinedRoutersThroughTheNights(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	for name, scattered := range map[string]bool{"joined": false, "scattered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t, 18, 1, scattered)
			var blocks []claim.Address
			for _, r := range w.Routers {
				blocks = append(blocks, r.Claim(2))
			}
			var page *nodemesh.Fetch
			var reader, owner *nodemesh.Router
			pages, failed := 0, 0
			for day := range *nights {
				w.live(func(hour time.Duration) {
					if page != nil && !errors.Is(page.Err, io.EOF) {
						failed++
						t.Logf("on day %d at %v, router %d has had %d bytes from %d, and %v", day, hour, reader.Number, page.Body.Len(), owner.Number, page.Err)
						if reader.Node != nil {
							page.Stream.Abort()
						}
					}
					page, reader = nil, w.oneOf(w.Routers)
					for reader.Node == nil {
						reader = w.oneOf(w.Routers)
					}
					if joined := w.joinedTo(reader); len(joined) > 0 {
						owner = w.oneOf(joined)
						page, pages = reader.Fetch(blocks[owner.Number], 5), pages+1
					}
				})
			}
			if t.Logf("%d of %d pages failed", failed, pages); 1000*failed >= pages {
				t.Fail()
			}
		})
	}
}
