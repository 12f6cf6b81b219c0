package hide

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/internal/channel"
	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/fixed"
	"lanternwick.org/wick/internal/flow"
	"lanternwick.org/wick/internal/route"
	"lanternwick.org/wick/internal/session"
)

// Detour opens a flow to a block by way of a door, and so past whatever spoils
// the direct route. Without doors it goes directly.
func (h *Hider) Detour(block claim.Address, way session.Way) *flow.End {
	doors, options := h.survey.pool(), flow.Options{Path: max(way.Path, flow.Vary)}
	// A friend that lures flows is the best hop to nearly every door, so stray
	// detours take the friends in turn. A feasible one cannot tell who opened the flow.
	if way.Path == flow.Stray {
		if exits := h.exits(doors); len(exits) > 0 {
			exit := exits[(int(way.Detour>>48)+way.Turn)%len(exits)]
			doors, options.Via, options.NoReturn = exit.doors, []route.Friend{exit.friend}, true
		}
	}
	if len(doors) > 0 && doors[0].Address == h.door.address {
		doors = doors[1:] // our own would only be the direct way again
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

// exit is a friend, and the doors for which it is a feasible next hop.
type exit struct {
	friend route.Friend
	doors  []route.Door
}

// exits groups doors by their feasible friends, keeping their order.
func (h *Hider) exits(doors []route.Door) []exit {
	var hops [route.MaxFriends]route.Hop
	exits := make([]exit, route.MaxFriends)
	for _, d := range doors {
		for _, hop := range h.Table.Route(d.Address, hops[:0]).Hops {
			exits[hop.Friend] = exit{hop.Friend, append(exits[hop.Friend].doors, d)}
		}
	}
	return slices.DeleteFunc(exits, func(e exit) bool { return e.doors == nil })
}

// detour has open send a request to a door, and masks the flow that it returns.
func (h *Hider) detour(block claim.Address, doors []route.Door, way session.Way, open func(door claim.Address, request []byte) *flow.End) *flow.End {
	if len(doors) == 0 {
		return nil
	}
	door := pickDoor(doors, way.Detour, way.Turn)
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

// pickDoor gives every door the same chance, whatever addresses are minted
// around it. One pick keeps its door while others come and go, and its turns
// lead through all doors.
func pickDoor(doors []route.Door, pick uint64, turn int) claim.Address {
	lots := make([]uint64, len(doors))
	for i, d := range doors {
		lots[i] = rand.NewPCG(binary.BigEndian.Uint64(d.Address[:]), pick).Uint64()
	}
	winner := slices.Min(lots)
	if turn > 0 {
		winner = slices.Sorted(slices.Values(lots))[turn%len(lots)]
	}
	return doors[slices.Index(lots, winner)].Address
}
