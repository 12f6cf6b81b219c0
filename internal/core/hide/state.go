package hide

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

const (
	stateVersion = 1
	// saveDelay gathers changes. Whatever a crash loses, guards hand over again.
	saveDelay = time.Second
	// dutiesPerSave is how many duties, of 65 bytes each, may be written in each saveDelay.
	dutiesPerSave = 1024
)

// The stored state is a header, the guards, the duties and a CRC-32 of them all.
type (
	stateHeader struct {
		Magic    [8]byte
		Version  uint16
		DoorOpen bool
		Guards   uint8
		Duties   uint32
	}
	storedGuard struct {
		Door claim.Address
		Pool uint32
	}
	storedDuty struct {
		Block       claim.Address
		Claim       claim.Hash
		Metric      uint16
		Token       claim.Token
		MinutesLeft uint16
	}
)

var stateMagic = [8]byte([]byte("wickhide"))

// ErrDamagedState says that Config.State is not what Save was given.
var ErrDamagedState = errors.New("the stored guards and herald duties are damaged")

func (h *Hider) saveSoon() { h.Loop.By(&h.saving, h.now()+saveDelay) }

func (h *Hider) encodeState() []byte {
	var duties []storedDuty
	for _, block := range h.herald.blocks() {
		if d := h.herald.duties[block]; !d.own {
			duties = append(duties, storedDuty{block, d.claim, d.metric, d.token, uint16(max(0, d.expires-h.now()) / time.Minute)})
		}
	}
	state := fixed.Append(nil, &stateHeader{
		Magic: stateMagic, Version: stateVersion, DoorOpen: h.door.open || h.door.wasOpen,
		Guards: uint8(len(h.guards.list)), Duties: uint32(len(duties)),
	})
	for _, g := range h.guards.list {
		state = fixed.Append(state, &storedGuard{g.line.door, uint32(g.pool)})
	}
	state = fixed.Append(state, duties)
	return fixed.Append(state, crc32.ChecksumIEEE(state))
}

func (h *Hider) decodeState(state []byte) error {
	if len(state) == 0 {
		return nil
	}
	var header stateHeader
	rest, ok := fixed.Cut(state, &header)
	if !ok || header.Magic != stateMagic {
		return ErrDamagedState
	}
	if header.Version != stateVersion {
		return fmt.Errorf("the stored guards and herald duties have format %d, and this wick reads %d: upgrade it", header.Version, stateVersion)
	}
	guards, duties := make([]storedGuard, header.Guards), make([]storedDuty, min(int(header.Duties), len(rest)))
	var sum uint32
	for _, part := range []any{guards, duties, &sum} {
		if rest, ok = fixed.Cut(rest, part); !ok {
			return ErrDamagedState
		}
	}
	if len(rest) != 0 || len(guards) > maxGuards || sum != crc32.ChecksumIEEE(state[:len(state)-crc32.Size]) {
		return ErrDamagedState
	}

	h.door.wasOpen = header.DoorOpen
	for _, g := range guards {
		h.guards.add(g.Door, int(g.Pool))
	}
	for _, d := range duties {
		expires := h.now() + time.Duration(d.MinutesLeft)*time.Minute
		h.herald.duties[d.Block] = &duty{claim: d.Claim, metric: d.Metric, token: d.Token, expires: expires, dormant: true}
	}
	return nil
}
