package daemon

import (
	"context"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestAnAwakenedBlockIsGivenUpAgainWithoutACommand(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, _ := pair(t, Options{})
		check(t, owner.dir.UpdateOwner(owner.config.Network, func(o home.Owner) error { return o.Mint("library", home.Unlisted) }))
		check(t, owner.Reload(t.Context()))
		check(t, owner.WaitSaved(t.Context(), "library"))
		port := home.Service{Port: 7, Target: "127.0.0.1:7"}
		check(t, owner.dir.UpdateOwner(owner.config.Network, func(o home.Owner) error {
			b := o.State.Block("library")
			b.Legs = 0
			b.Publish(port)
			o.State.GiveUp(b)
			err := o.Renew("library", &claim.Claim{}, home.AsBefore)
			o.State.Awaken(b, true)
			return err
		}))
		check(t, owner.Reload(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		check(t, owner.engine.Await(ctx, func() bool { return len(owner.blocks) == 0 }))
		state, err := owner.dir.State()
		check(t, err)
		b := state.Block("library")
		if b.Standing != home.GivenUp || b.Legs != 0 || !slices.Contains(b.Services, port) || len(state.Awakened) > 0 {
			t.Errorf("it left %+v", b)
		}
		owner.engine.Lock()
		defer owner.engine.Unlock()
		if name, _ := owner.node.Directory().Name(b.Address); name.Version() != b.Claim.Version() {
			t.Error("the mesh lacks the new claim")
		}
	})
}
