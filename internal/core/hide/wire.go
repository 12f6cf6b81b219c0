package hide

import (
	"bytes"
	"crypto/subtle"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

// The tag of a message sealed to a door.
const (
	tagLeg      byte = 1 + iota // legHello
	tagDetour                   // detour
	tagHandOver                 // handOver, inside a tether
)

// id names a guest or a tether. Both are secrets derived by the guest.
type id [16]byte

func sortedIDs[V any](set map[id]V) []id {
	return slices.SortedFunc(maps.Keys(set), func(a, b id) int { return bytes.Compare(a[:], b[:]) })
}

// digest stands for a set of tethers: the XOR of their ids.
type digest [16]byte

func (d *digest) toggle(tether id) { subtle.XORBytes(d[:], d[:], tether[:]) }

func digestOf[V any](set map[id]V) (d digest) {
	for tether := range set {
		d.toggle(tether)
	}
	return d
}

// legHello opens a leg. If Run is the guest's last and Count is higher, it is
// no replay, and the door uses the leg at once.
type legHello struct {
	Guest id
	Run   [8]byte
	Count uint32
	Mask  [32]byte // branches' masks derive from it
}

// legAnswer is the door's reply to a hello and to every keepalive.
type legAnswer struct {
	Tethers  digest
	RadiusMs uint16 // round trip that guests pad their legs to
	Spoiled  bool   // an echo is late; if a close follows, the leg's path loses branches
	Troubled id     // if set, a tether whose second legs keep being swallowed
}

// The operations of an order.
const (
	opKeepalive byte = iota
	opPut            // keep this tether
	opDrop           // forget this tether
	opMark           // all tethers are about to be put again,
	opSweep          // and the rest are to be dropped
	opFiller
	opDoubt // the reply to Spoiled
)

// order is every record that a guest sends. All have one size, so that a
// hand-over looks like a keepalive.
type order struct {
	Op     byte
	Tether id
	Fresh  bool // the beacon is not yet routed, so its heralds are to start together
	Herald claim.Address
	Sealed sealedHandOver
}

// sealedHandOver has a tag, a key and an authenticator besides its content.
type sealedHandOver [1 + 32 + handOverSize + 16]byte

const handOverSize = claim.ClaimSize + claim.BeaconSize + 2 + claim.TokenSize + 64 + 1

// handOver asks one herald to originate a block.
type handOver struct {
	Claim  claim.Claim
	Beacon claim.Beacon
	Metric uint16
	Token  claim.Token
	Proof  [64]byte // claim.ServingKey.Appoint
	Flags  byte
}

// The flags of a handOver.
const (
	flagSigner   = 1 << iota // this holder takes early data, so try it first
	flagWithdraw             // the owner has given the block up
	flagOwn                  // the herald is the owner: originate only while tethered
)

// detour asks a door to open a flow to a block. All that follows is masked.
type detour struct {
	Block claim.Address
	Mask  [32]byte
}

// sendPadded writes a leg's record at the size of an order.
func sendPadded(c *channel.Channel, message any) {
	var record [1 + len(id{}) + 1 + claim.AddressSize + len(sealedHandOver{})]byte
	fixed.Append(record[:0], message)
	c.Send(record[:])
}

const nonceSize = 16

func branchMask(legMask [32]byte, nonce []byte) [32]byte {
	return claim.Derive(legMask, "wick branch 1", nonce)
}

// leg is one flow between a guest and a door.
type leg struct {
	channel   *channel.Channel
	mask      [32]byte
	echo      *echo         // at the door: the test in progress
	testAfter time.Duration // at the door: no echo is sent before this
}

// branch opens a masked branch along l. Its first record is a subject (a
// tether, or towards the door the address of another door) and a record to pass on.
func (h *Hider) branch(l *leg, subject id, record []byte) *flow.End {
	end := l.channel.End.Branch()
	nonce := make([]byte, nonceSize)
	h.fill(nonce)
	mask := branchMask(l.mask, nonce)
	end.WriteRecord(nonce)
	end.Mask(mask)
	end.WriteRecord(append(subject[:], record...))
	return end
}

// acceptBranch reads the start of a branch of l.
func (h *Hider) acceptBranch(l *leg, end *flow.End, then func(subject id, record []byte)) {
	h.await(end, func(nonce []byte) {
		end.Mask(branchMask(l.mask, nonce))
		h.await(end, func(head []byte) {
			if len(head) < len(id{}) {
				end.Close()
				return
			}
			then(id(head), head[len(id{}):])
		})
	})
}
