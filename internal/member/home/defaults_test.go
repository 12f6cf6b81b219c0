package home

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func TestNobodyIsExposedWithoutHavingChosenIt(t *testing.T) {
	if c := config.Default(); c.UsesShelves() {
		t.Errorf("the defaults are %+v", c)
	}
	d := newDir(t)
	path := d.Path(store.ConfigFile)
	check(t, os.WriteFile(path, []byte("# mine\nversion = 1\nfirst_requests = \"early\"\nshelves = \"both\"\nlimit_mbit = 3\n"), 0o600))
	for range 2 {
		if c := must(d.Config()); c.UsesShelves() || !c.KeepsShelf() || c.LimitMbit != 3 {
			t.Errorf("the defaults of version 1 are read as %+v", c)
		}
		d.UpgradeConfig()
	}
	text := strings.ReplaceAll(string(must(os.ReadFile(path))), "keep", "both")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	if c := must(d.Config()); !c.UsesShelves() || !strings.HasPrefix(text, "# mine") {
		t.Errorf("the member's edit is read as %+v, from %q", c, text)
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
