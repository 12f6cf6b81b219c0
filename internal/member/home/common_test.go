package home

import (
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestOnlyASecretThatNoInvitationHasHadMakesTheCommonPass(t *testing.T) {
	o, b := holder(t, Unlisted)
	_, invitation, err := b.Invite("attic")
	if check(t, err); !b.Links.Common || invitation.Secret == b.Secret() || invitation.Secret != b.Secret().Gate() || !b.AdmitsHolder(invitation) {
		t.Errorf("a new block has the common pass: %v; its invitation has the secret: %v", b.Links.Common, invitation.Secret == b.Secret())
	}
	for _, was := range []bool{true, false} {
		b.Links.Common = was
		if check(t, o.Reclaim("essays", new(b.Claim), AsBefore)); b.Links.Common != was {
			t.Errorf("a rekey has changed it from %v", was)
		}
	}
	if check(t, o.Renew("essays", new(b.Claim), AsBefore)); !b.Links.Common {
		t.Error("new links do not have it")
	}
	newest := b.Claim
	o.State.Blocks = nil
	if check(t, o.Reclaim("essays", &newest, AsBefore)); o.State.Block("essays").Links.Common {
		t.Error("a block that has come back from its key alone has it")
	}
}

func TestADiskFromBeforeAnInvitationIsUpgradedWithoutTheCommonPass(t *testing.T) {
	d := newDir(t)
	check(t, d.UpdateOwner("lanternwick", func(o Owner) error {
		err := o.Mint("essays", Unlisted)
		o.State.Block("essays").Links.Common = false
		return err
	}))
	path := d.Path(store.StateFile)
	backup := strings.Replace(string(must(os.ReadFile(path))), `"version": 9`, `"version": 7`, 1)
	check(t, d.Update(func(s *State) error {
		_, _, err := s.Block("essays").Invite("attic")
		return err
	}))
	check(t, os.WriteFile(path, []byte(backup), 0o600))
	for _, upgraded := range []*Dir{d, copyOf(t, "testdata/0.6.0")} {
		if must(upgraded.State()).Block("essays").Links.Common {
			t.Error("a secret that an invitation has had makes the common pass")
		}
	}
}

// The later disk may have run release 0.6, whose invitations had the secret.
func TestAnOldDiskThatUnlistsABlockAgainHasNoCommonPassOnceItHearsOfTheLaterClaim(t *testing.T) {
	d := newDir(t)
	check(t, d.UpdateOwner("lanternwick", func(o Owner) error { return o.Mint("essays", Public) }))
	path := d.Path(store.StateFile)
	backup := must(os.ReadFile(path))
	check(t, d.UpdateOwner("lanternwick", func(o Owner) error { return o.Reclaim("essays", new(o.State.Block("essays").Claim), Unlisted) }))
	later := must(d.State()).Block("essays")
	check(t, os.WriteFile(path, backup, 0o600))
	check(t, d.UpdateOwner("lanternwick", func(o Owner) error {
		check(t, o.Shut(o.State.Block("essays")))
		o.State.Release(later.Address, &later.Claim)
		return o.Reclaim("essays", &later.Claim, AsBefore)
	}))
	if b := must(d.State()).Block("essays"); b.Links.Common && b.Secret() == later.Secret() {
		t.Error("the later disk's secret makes the common pass")
	}
}
