package home

import (
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

// jam lets a file be read and not replaced, even by root: it links to a name that leaves no room for a temporary one.
func jam(t *testing.T, d *Dir, name string) (free func()) {
	t.Helper()
	long := d.Path(strings.Repeat("x", 250))
	check(t, os.Rename(d.Path(name), long))
	check(t, os.Symlink(long, d.Path(name)))
	return func() { check(t, os.Rename(long, d.Path(name))) }
}

func TestAChangeOfKeysThatFailsHasNotHappened(t *testing.T) {
	other := must(Create(t.TempDir(), config.Default()))
	check(t, mint(other, "wiki"))
	for name, change := range map[string]func(Owner) error{
		"new links": func(o Owner) error { return o.Renew("essays", &claim.Claim{}, AsBefore) },
		"forget":    func(o Owner) error { return o.Forget("essays") },
		"rename":    func(o Owner) error { return o.Rename("essays", "drafts") },
		"claim":     func(o Owner) error { return o.Mint("poems", AsBefore) },
		"restore": func(o Owner) error {
			o.Ring.AddSeed(read(other).Ring.Seeds[0])
			o.AddBlock(read(other).State.Blocks[0])
			o.AddKey(read(other).Ring.Keys[0])
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := must(Create(t.TempDir(), config.Default()))
			check(t, mint(d, "essays"))
			before, free := read(d), jam(t, d, store.StateFile)
			if err := own(d, change); err == nil || !reflect.DeepEqual(read(d), before) {
				t.Fatalf("after %v, the router has %+v", err, read(d).Ring)
			}
			free()
			check(t, own(d, func(o Owner) error { return o.Reclaim("essays", &claim.Claim{}, AsBefore) }))
			if read(d).Link("essays") != before.Link("essays") {
				t.Error("a plain rekey then replaced the links")
			}
		})
	}
}

// A kill after the state is replaced leaves the same files as a keyring that cannot be written.
func TestAKeyringThatLagsLosesNothing(t *testing.T) {
	d := must(Create(t.TempDir(), config.Default()))
	check(t, mint(d, "essays"))
	first, free := read(d).Link("essays"), jam(t, d, store.KeysFile)
	check(t, mint(d, "poems"))
	check(t, own(d, func(o Owner) error { return o.Renew("essays", &claim.Claim{}, AsBefore) }))
	renewed := read(d).Link("essays")
	for _, name := range []string{"essays", "poems"} {
		check(t, own(d, func(o Owner) error { return o.Reclaim(name, &claim.Claim{}, AsBefore) }))
	}
	if now := read(d).Link("essays"); renewed == first || now != renewed {
		t.Errorf("the links went from %v to %v and %v", first, renewed, now)
	}
	forget := func(o Owner) error { return o.Forget("essays") }
	if err := own(d, forget); err == nil || !strings.Contains(err.Error(), "its key is still here") || read(d).State.Block("essays") != nil {
		t.Errorf("forgetting gave %v", err)
	}
	free()
	if check(t, own(d, forget)); len(read(d).Ring.Keys) != 0 {
		t.Error("forgetting again left the key")
	}
}

func TestNoClaimIsStoredWithoutItsSeed(t *testing.T) {
	d := must(Create(t.TempDir(), config.Default()))
	check(t, d.store(store.KeysFile, Keyring{Version: keysVersion}))
	jam(t, d, store.KeysFile)
	if err := mint(d, "essays"); err == nil || len(read(d).State.Blocks) != 0 {
		t.Errorf("after %v, the router has %+v", err, read(d).State.Blocks)
	}
}

func TestKeysStayIfRemovingThemFails(t *testing.T) {
	for _, name := range []string{store.StateFile, store.KeysFile} {
		d := must(Create(t.TempDir(), config.Default()))
		check(t, mint(d, "essays"))
		before := read(d).Ring
		jam(t, d, name)
		err := d.RemoveKeys("lanternwick", func(s *State, _ *Keyring) error { s.Blocks[0].StayDark = true; return nil })
		if err == nil || errors.Is(err, ErrKeysMayBeGone) || !reflect.DeepEqual(read(d).Ring, before) {
			t.Errorf("%s: after %v, the router has %+v", name, err, read(d).Ring)
		}
	}
}
