package leg

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/harness/virtual"
)

// opens reports whether a secret is that of the leg which a branch's first record came by.
func opens(secret [32]byte, record []byte) bool {
	key, _ := (&Leg{channel: &channel.Channel{Secret: secret}}).keys(guestSide, record[:nonceSize])
	_, err := key.Open(nil, headerNonce[:], record[nonceSize:], nil)
	return err == nil
}

func TestARecordingAndTheDoorsKeyOpenNoBranchAndNameNoGuest(t *testing.T) {
	r := newRig(t)
	g := r.Guest(r.Self, ID([]byte("a name of 16 ...")), Options{Role: Guard, Keepalive: time.Hour})
	g.Put(numbered(1).ID(), numbered(1))
	var branches [][]byte
	for range 3 {
		g.HangUp()
		r.pass(time.Second)
		r.farEnd(g).OnBranch = func(end *flow.End) {
			Await(r.Loop, end, func(record []byte) { branches = append(branches, slices.Clone(record)) })
		}
		g.Call(&Call{}, nil)
		r.pass(time.Second)
		if !opens(g.end.channel.Secret, branches[len(branches)-1]) {
			t.Fatal("the leg's own secret does not open its branch")
		}
	}

	origin, serving := claim.NewDoor(claim.NetworkNamed("test"), [32]byte{1})
	key, _ := channel.NewKey(&origin.Claim, serving)
	leg, kept := g.end, r.host.clients[g.name]
	for i, recorded := range slices.Clone(r.hellos) {
		nowhere, _ := r.Flows.Pipe()
		replayed, content, err := channel.Answer(nowhere, r.Source, key, recorded)
		if err != nil {
			t.Fatal(err)
		}
		replayed.Send(fixed.Append(nil, leg.welcome))
		guesses := [][32]byte{{}, replayed.Secret}
		for rest := append(slices.Clone(content), make([]byte, 31)...); len(rest) >= 32; rest = rest[1:] {
			guesses = append(guesses, [32]byte(rest))
		}
		if slices.ContainsFunc(guesses, func(secret [32]byte) bool { return opens(secret, branches[i]) }) {
			t.Errorf("hello %d opens its leg's branch", i)
		}
		if bytes.Contains(content, kept.name[:]) || bytes.Contains(content, kept.ticket[:]) {
			t.Errorf("hello %d holds what the door still knows its guest by", i)
		}

		posing, _ := channel.Dial(r.Open(r.Self, flow.Options{}), r.Source, &origin.Claim, TagLeg, content)
		r.pass(time.Second)
		if reply, _ := posing.Next(); !bytes.Equal(reply, fixed.Append(nil, &welcome{})) || g.end != leg {
			t.Errorf("with the content of hello %d, a stranger is told %x", i, reply)
		}
	}
}

func TestAVisitWaitsForANewLegOnlyUntilItsHelloHasCome(t *testing.T) {
	r := newRig(t)
	r.delay = 100 * time.Millisecond
	g, visited := r.guest(1, 1), false
	g.Visit = func(*flow.End, *Leg, []byte) { visited = true }
	r.pass(time.Second)
	r.host.Noted = func(c *Client, _ *Tether) { c.Visit(nil) }
	for range 3 {
		visited = false
		g.HangUp()
		if !virtual.Until(r.Loop, r.delay*3/2, func() bool { return visited && g.Settled() }) {
			t.Fatal("a new leg takes more than one round trip")
		}
		r.pass(time.Second)
	}
}

// Until the welcome there is no secret, and zeros must not stand in for one.
func TestNoBranchIsTakenBeforeTheWelcome(t *testing.T) {
	r := newRig(t)
	r.Accept = func(end *flow.End) {
		Await(r.Loop, end, func([]byte) {
			(&Leg{loop: r.Loop, source: r.Source, side: doorSide, channel: &channel.Channel{End: end}}).Branch(nil)
		})
	}
	r.guest(1).Visit = func(*flow.End, *Leg, []byte) { t.Error("a router on the way has started a session") }
	r.pass(time.Second)
}
