package home

import (
	"os"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func TestNobodyIsExposedWithoutHavingChosenIt(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	path := d.Path(store.ConfigFile)
	check(t, os.WriteFile(path, []byte("# mine\nversion = 1\nfirst_requests = \"early\"\nshelves = \"both\"\nlimit_mbit = 3\n"), 0o600))
	for range 2 {
		d.UpgradeConfig()
		if c := must(d.Config()); must(d.State()).Blocks[0].Depot || c.DepotMiB != config.Default().DepotMiB || c.LimitMbit != 3 {
			t.Errorf("the defaults of version 1 are read as %+v, or give a depot", c)
		}
	}
}

func TestAnInnerGateStopsPausedAndWithdrawnInvitations(t *testing.T) {
	for name, end := range map[string]func(*Block){
		"paused":    func(b *Block) { b.Holders[0].Paused = true },
		"withdrawn": func(b *Block) { b.Uninvite(b.Holders[0].Pass) },
	} {
		_, b := holder(t, Unlisted)
		_, link, err := b.Invite("attic")
		check(t, err)
		end(b)
		if good, revoked := b.Passes(); slices.Contains(good, link.Pass) || !slices.Contains(revoked, link.Pass) {
			t.Errorf("the %s one passes heralds", name)
		}
	}
}
