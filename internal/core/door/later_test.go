package door

import (
	"bytes"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

var full = fixed.Spare(bytes.Repeat([]byte{0xff}, len(fixed.Spare{})))

func TestDoorsCopyTheSpareBytesOfALaterRelease(t *testing.T) {
	r := newRig(t)
	tether := r.tether(0)
	if tether.Spare = full; tether.Verify() {
		t.Error("a guard can set a tether's spare bytes")
	}
	tether.Sign(claim.NewSigner(r.serving))
	var headers [][]byte
	r.Dialer().Guest(r.guard.Address(), leg.ID{0xff}, leg.Options{
		Role: leg.Guard, Unpadded: true, Keepalive: time.Hour,
		Visit: func(_ *flow.End, _ *leg.Leg, header []byte) { headers = append(headers, bytes.Clone(header)) },
	}).Put(tether.ID(), tether)
	r.Pass(time.Second)

	call := r.call("called")
	call.Spare, call.ForEntry = full, full
	r.reader.Call(call, []byte("called"))
	r.Pass(time.Second)
	r.Dialer().Knock(r.herald.Address(), flow.Options{}, leg.Knock{Wish: call.Wish, ForHerald: full}, []byte("knocked"))
	r.Pass(time.Second)
	for i, hello := range []string{"called", "knocked"} {
		if want := message(&leg.Visit{Tether: tether.ID(), Spare: full}, hello); len(headers) != 2 || !bytes.Equal(headers[i], want) {
			t.Errorf("the owner has %x, and not %x", headers, want)
		}
	}
}
