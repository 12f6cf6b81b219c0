package hide

import (
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
)

// Friend 0 lures, so it is feasible for every door. Friends 1 and 2 have three doors each:
// a friend is passed over only once all its doors have been tried.
func TestDetoursTryEveryDoorAndEveryFriend(t *testing.T) {
	var stops []route.Door
	for i, friends := range []uint32{0b001, 0b001, 0b001, 0b011, 0b011, 0b011, 0b101, 0b101, 0b101} {
		stops = append(stops, route.Door{Address: claim.Address{byte(i)}, Feasible: friends})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		way, doors, friends := session.Way{Detour: random.Uint64()}, map[claim.Address]bool{}, map[route.Friend]bool{}
		for ; way.Turn < len(stops); way.Turn++ {
			door, via := tour(stops, way)
			if doors[door.Address] = true; way.Turn == 0 {
				continue
			}
			if len(via) != 1 || !stops[door.Address[0]].Behind(via[0]) {
				t.Fatalf("%+v reaches door %d by %v", way, door.Address[0], via)
			}
			if friends[via[0]] = true; way.Turn == 3 && len(friends) != 3 {
				t.Fatalf("%+v has tried only friends %v", way, friends)
			}
		}
		if len(doors) != len(stops) {
			t.Fatalf("%+v has tried only %d doors", way, len(doors))
		}
	}
}
