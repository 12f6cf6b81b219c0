package leg

import (
	"math"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

// A door is a stranger too. Each record also starts a branch, after the name of a visit, as a report does.
func FuzzDoorsWords(f *testing.F) {
	for op := range opPutShort + 2 {
		f.Add([]byte{op}, append([]byte{op}, make([]byte, len(ID{}))...), op%(branchKeep+2))
	}
	f.Add([]byte{}, fixed.Append(nil, &flow.Report{ID: math.MaxUint32}), branchReport)
	f.Fuzz(func(t *testing.T, first, second []byte, kind byte) {
		r := newRig(t)
		g := r.guest(1, 1)
		g.Visit = func(end *flow.End, _ *Leg, _ []byte) { end.Write(make([]byte, PageSize)) }
		r.pass(time.Second)
		door := r.host.clients[g.name].leg
		door.bundle = flow.NewBundle(r.Loop) // so that it can start every kind of branch
		for _, record := range [][]byte{first, second} {
			record = record[:min(len(record), channel.MaxPayload-2*headerUnit)]
			_, visit := door.namedBranch(branchSession, nil)
			door.channel.Send(slices.Clone(record))
			door.branch(kind, append(fixed.Append(nil, &flow.Report{ID: visit})[:4], record...)).Write(slices.Clone(record))
			r.pass(time.Second)
		}
		g.Put(numbered(2).ID(), numbered(2))
		r.pass(2 * MaxSilence)
		if !g.Settled() || len(r.held) != 2 {
			t.Errorf("the guest is up: %v, and the door has %d tethers", g.Up(), len(r.held))
		}
	})
}
