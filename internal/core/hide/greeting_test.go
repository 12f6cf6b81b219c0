package hide

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

// Anyone can encrypt to a door, so these targets mutate what is inside the encryption.

func fitted(message []byte) []byte {
	return slices.Clone(message[:min(len(message), channel.MaxPayload)])
}

func (h *Hider) mustForgetAll(t *testing.T) {
	t.Helper()
	h.pass(maxGuestMemory + maxDutyMemory + time.Hour)
	if stats := h.Stats(); stats != (Stats{}) || h.door.tethers != 0 || len(h.herald.withdrawn) != 0 {
		t.Errorf("%+v is left over", stats)
	}
}

func FuzzGreeting(f *testing.F) {
	f.Add(tagLeg, fixed.Append(nil, &legHello{}), []byte{0, 1, 0})
	f.Add(tagDetour, fixed.Append(nil, &detour{Block: address}), []byte("request"))
	f.Add(tagHandOver, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, tag byte, hello, rest []byte) {
		h, _ := alone(nil)
		end := h.openDoor(h.door.address, flow.Options{})
		if _, err := channel.Dial(end, h.Source, &h.door.origin.Claim, tag, fitted(hello)); err != nil {
			t.Fatal(err)
		}
		end.Write(fitted(rest))
		if h.pass(time.Minute); !end.Closed() {
			t.Error("a caller that has shown no key may stay")
		}
		h.mustForgetAll(t)
	})
}

func FuzzHandOver(f *testing.F) {
	h, _ := alone(nil)
	var genuine handOver
	put(h, func(o *handOver) { genuine = *o })
	withdrawal := genuine
	withdrawal.Flags = flagWithdraw
	f.Add(fixed.Append(nil, &genuine), fixed.Append(nil, &withdrawal), []byte{0, 2, 1, 'x'})
	f.Add(fixed.Append(nil, &genuine), []byte{}, []byte{0, 2, 255, 'x'})
	f.Fuzz(func(t *testing.T, first, second, fromReader []byte) {
		h, _ := alone(nil)
		var orders [][]byte
		for i, message := range [][]byte{first, second} {
			plain := make([]byte, handOverSize)
			copy(plain, message)
			sealed, _ := channel.Seal(h.Source, &h.door.origin.Claim, tagHandOver, plain)
			orders = append(orders, fixed.Append(nil, &order{Op: opPut, Tether: id{byte(1 + i)}, Herald: h.door.address, Sealed: sealedHandOver(sealed)}))
		}
		guest := h.call(t, legHello{}, orders...)
		for block, d := range h.herald.duties {
			if block != address || d.claim != current.Hash() || !genuine.Beacon.Proves(d.token, int(d.metric)) {
				t.Errorf("heralds %x on a made-up hand-over", block)
			}
		}
		reader, arrived := h.Flows.Pipe()
		h.Accept(address, arrived)
		reader.Write(fitted(fromReader))
		h.pass(time.Minute)
		guest.End.Close()
		if h.pass(time.Minute); !reader.Closed() {
			t.Error("a reader's flow outlasts every tether")
		}
		h.mustForgetAll(t)
	})
}

func FuzzBranch(f *testing.F) {
	own := DoorAddress(claim.Network{}, [32]byte{})
	f.Add([]byte("nonce"), append(own[:], 0, 0, 0, tagLeg), []byte("rest"))
	f.Add([]byte{}, []byte("short"), []byte{})
	f.Fuzz(func(t *testing.T, nonce, head, rest []byte) {
		h, _ := alone(nil)
		guest := h.call(t, legHello{}, fixed.Append(nil, &order{}))
		branch := guest.End.Branch()
		branch.WriteRecord(fitted(nonce))
		branch.Mask(branchMask([32]byte{}, nonce))
		branch.WriteRecord(fitted(head))
		branch.Write(fitted(rest))
		if h.pass(time.Minute); !branch.Closed() || guest.End.Closed() {
			t.Error("a branch to nowhere must end, and its leg must not")
		}
		guest.End.Close()
		h.mustForgetAll(t)
	})
}
