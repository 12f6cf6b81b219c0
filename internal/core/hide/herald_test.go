package hide

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

func heraldsFor(h *Hider, guest id) bool {
	return slices.ContainsFunc(h.herald.duties[address].tethers, func(t *tether) bool { return t.guest.name == guest })
}

func TestAGuardCannotCrowdOutAnotherByRepeatingItsHandOver(t *testing.T) {
	h, _ := alone(nil)
	h.call(t, legHello{Guest: id{1}}, put(h, func(*handOver) {}))
	var repeated order
	fixed.Cut(put(h, func(*handOver) {}), &repeated)
	c := h.call(t, legHello{Guest: id{2}})
	for i := range byte(2 * maxTethersPerBlock) {
		repeated.Tether = id{i}
		c.Send(fixed.Append(nil, &repeated))
	}
	if h.pass(time.Second); !heraldsFor(h, id{1}) || !heraldsFor(h, id{2}) {
		t.Error("a guard has lost its place")
	}
}

func TestANewBeaconShutsOutAFormerGuard(t *testing.T) {
	h, _ := alone(nil)
	h.call(t, legHello{Guest: id{1}}, put(h, func(*handOver) {}))
	h.call(t, legHello{Guest: id{2}}, put(h, func(o *handOver) {
		o.Beacon = serving.Beacon(&current, 2, [claim.SaltSize]byte{}, claim.Plan{})
		origin := serving.Origin(&current, &o.Beacon)
		o.Metric, o.Token, o.Proof = uint16(origin.Metric), origin.Token, serving.Appoint(h.door.address, &o.Beacon)
	}))
	if heraldsFor(h, id{1}) || !heraldsFor(h, id{2}) {
		t.Error("sessions still go by the old beacon's tether")
	}
}

// A guard gets the hand-over again whenever it says that it has lost it.
func TestAGuardCannotCollectSealsToCrowdOutAnother(t *testing.T) {
	h, _ := alone(nil)
	beacon := serving.Beacon(&current, 1, [claim.SaltSize]byte{}, claim.Plan{})
	owner := &ownTether{block: &block{h: h, Holding: Holding{Claim: current, Key: serving}}, beacon: &beacon}
	owner.herald = h.door.address
	ask := func(guard id, tether byte) []byte {
		sealed, _ := owner.handOver(guard)
		return fixed.Append(nil, &order{Op: opPut, Tether: id{tether}, Herald: h.door.address, Sealed: sealed})
	}
	standby, greedy := id{1}, id{2}
	h.call(t, legHello{Guest: standby}, ask(standby, 0))
	for i := range byte(2 * maxTethersPerBlock) {
		h.call(t, legHello{Guest: id{2, i}}, ask(greedy, i))
	}
	if second := h.herald.choose(address, nil, 1); second.guest.name != standby {
		t.Error("a reader's second try does not reach the standby")
	}
}

func TestGuardsThatRepeatTogetherPushOutOnlyEachOther(t *testing.T) {
	h, _ := alone(nil)
	h.call(t, legHello{Guest: id{1}}, put(h, func(*handOver) {}))
	for guard := range byte(2 * maxGuards) {
		repeated := put(h, func(*handOver) {})
		for i := range byte(maxLines) {
			h.call(t, legHello{Guest: id{2, guard, i}}, repeated)
		}
	}
	if kept := len(h.herald.duties[address].tethers); !heraldsFor(h, id{1}) || kept != maxTethersPerBlock {
		t.Errorf("the first guard has lost its place, or %d tethers are too many", kept)
	}
}
