package hide

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/session"
)

// Detour opens a flow to a block by way of a door, and so past whatever spoils
// the direct route. Without doors it goes directly.
func (h *Hider) Detour(block claim.Address, way session.Way) *flow.End {
	doors, options := h.survey.pool(), flow.Options{Path: max(way.Path, flow.Vary)}
	if len(doors) > 0 && doors[0].Address == h.door.address {
		doors = doors[1:] // our own would only be the direct way again
	}
	if way.Turn > 0 && len(doors) > 0 {
		door, friend := tour(doors, way)
		if doors = []route.Door{door}; way.Path == flow.Stray && friend != nil {
			options.Via, options.NoReturn = friend, true
		}
	}
	end := h.detour(block, doors, way, func(door claim.Address, request []byte) *flow.End {
		end := h.openDoor(door, options)
		end.WriteRecord(request)
		return end
	})
	if end == nil {
		return h.Flows.Open(block, flow.Options{Path: options.Path})
	}
	return end
}

// tourLength is how many of a stream's detours pass before a door comes again.
const tourLength = 32

// tour finds the door of a stream's detour, and the friend to reach it by, if any.
// A friend that lures flows is the best hop to nearly every door, so the friends take
// turns, each with a door not yet tried. A feasible one cannot tell who opened the flow.
func tour(doors []route.Door, way session.Way) (door route.Door, via []route.Friend) {
	stops := slices.SortedFunc(slices.Values(doors), byLot(way.Detour))
	var all uint32
	for _, s := range stops {
		all |= s.Feasible
	}
	next, friend := 0, int(way.Detour>>48)%max(bits.Len32(all), 1)
	for range way.Turn % min(len(stops), tourLength) {
		stops, next, via = slices.Delete(stops, next, next+1), 0, nil
		for range route.MaxFriends {
			friend = (friend + 1) % route.MaxFriends
			if i := slices.IndexFunc(stops, func(d route.Door) bool { return d.Behind(route.Friend(friend)) }); i >= 0 {
				next, via = i, []route.Friend{route.Friend(friend)}
				break
			}
		}
	}
	return stops[next], via
}

// detour has open send a request to a door, and masks the flow that it returns.
func (h *Hider) detour(block claim.Address, doors []route.Door, way session.Way, open func(door claim.Address, request []byte) *flow.End) *flow.End {
	if len(doors) == 0 {
		return nil
	}
	door := slices.MinFunc(doors, byLot(way.Detour)).Address
	to, _ := h.doorClaim(door)
	request := detour{Block: block}
	h.fill(request.Mask[:])
	record, err := channel.Seal(h.Source, &to, tagDetour, fixed.Append(nil, &request))
	if err != nil {
		return nil
	}
	end := open(door, record)
	end.Mask(request.Mask)
	return end
}

// byLot gives every door the same chance to come first, whatever addresses are
// minted around it. One pick keeps its door while others come and go.
func byLot(pick uint64) func(a, b route.Door) int {
	lot := func(d route.Door) uint64 { return rand.NewPCG(binary.BigEndian.Uint64(d.Address[:]), pick).Uint64() }
	return func(a, b route.Door) int { return cmp.Compare(lot(a), lot(b)) }
}
