package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

const networkName = "lanternwick"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func router(t testing.TB, blocks ...string) home.Owner {
	t.Helper()
	owner := home.Owner{Network: claim.NetworkNamed(networkName), State: &home.State{}, Ring: &home.Keyring{}}
	for _, name := range blocks {
		if err := owner.Mint(name, home.AsBefore); err != nil {
			t.Fatal(err)
		}
		owner.State.Block(name).Publish(home.Service{Port: 80, Target: "127.0.0.1:8080"})
	}
	return owner
}

func of(owner home.Owner, names ...string) *Backup {
	return must(Of(networkName, owner.State, owner.Ring, names))
}

func open(sealed []byte, identity age.Identity) (*Backup, error) {
	return Open(bytes.NewReader(sealed), func() ([]age.Identity, error) { return []age.Identity{identity}, nil })
}

func TestStoredSample(t *testing.T) {
	long.Test(t)
	b := must(open(must(os.ReadFile("testdata/v1.age")), must(age.NewScryptIdentity("sample passphrase"))))
	owner := router(t)
	b.Restore(owner)
	essays := owner.State.Block("essays")
	if _, ok := owner.Ring.Derives(owner.Network, &essays.Claim); !ok || len(essays.Services) != 2 || len(owner.State.Nicknames) != 1 {
		t.Errorf("restored %+v", owner.State)
	}
}

func TestSealAndOpen(t *testing.T) {
	long.Test(t)
	key, b := must(age.GenerateHybridIdentity()), of(router(t, "essays"))
	sealed := must(b.Seal(key.Recipient()))
	var armoured bytes.Buffer
	w := armor.NewWriter(&armoured)
	if _, err := w.Write(sealed); errors.Join(err, w.Close()) != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{sealed, bytes.ReplaceAll(armoured.Bytes(), []byte("\n"), []byte("\r\n"))} {
		if got, err := open(file, key); err != nil || !reflect.DeepEqual(got, b) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
	if _, err := open(sealed, must(age.GenerateHybridIdentity())); !errors.Is(err, ErrWrongKey) {
		t.Errorf("with another key: %v", err)
	}
	for i := range sealed {
		flipped := bytes.Clone(sealed)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, sealed[:i]} {
			if _, err := open(damaged, key); err == nil {
				t.Fatalf("opened a backup damaged at byte %d", i)
			}
		}
	}
}

func TestContentIsChecked(t *testing.T) {
	for want, damage := range map[string]func(*Backup){
		"upgrade wick":     func(b *Backup) { b.Version = version + 1 },
		"not a file made":  func(b *Backup) { b.Kind = "" },
		"claim on":         func(b *Backup) { b.Blocks[0].Key[0]++ },
		"site key of":      func(b *Backup) { b.Keys[0].Key[0]++ },
		"another network":  func(b *Backup) { b.Network = "other" },
		"a site's name":    func(b *Backup) { b.Blocks[0].Name = "\x1b[2J" },
		"unknown standing": func(b *Backup) { b.Blocks[0].Standing = "" },
	} {
		b := of(router(t, "essays"))
		damage(b)
		if _, err := decode(must(json.Marshal(b))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPartialBackupOwnsNothingElse(t *testing.T) {
	owner := router(t, "essays", "poems")
	part := of(owner, "poems")
	if len(part.Seeds) != 0 || len(part.Keys) != 1 || len(part.Blocks) != 1 || part.Keys[0].Name != "poems" {
		t.Errorf("the backup of poems is %+v", part)
	}
}

func TestRestoreTakesNothingAway(t *testing.T) {
	first, second := router(t, "essays"), router(t, "essays")
	old, own := of(first), second.State.Blocks[0]
	if restored := old.Restore(second); restored[0].Name != "essays-2" || !reflect.DeepEqual(*second.State.Block("essays"), own) {
		t.Fatalf("a clash of names gave %+v", second.State.Blocks)
	}
	moved := second.State.Block("essays-2")
	if original := first.State.Blocks[0]; moved.Claim != original.Claim || moved.Key != original.Key || !reflect.DeepEqual(moved.Services, original.Services) {
		t.Errorf("the second holder has %+v", moved)
	}

	if err := second.Reclaim("essays-2", &claim.Claim{}, home.AsBefore); err != nil {
		t.Fatal(err)
	}
	moved.Services = []home.Service{{Port: 80, Target: "127.0.0.1:9090"}}
	before := string(must(json.Marshal(second)))
	if old.Restore(second); string(must(json.Marshal(second))) != before {
		t.Errorf("an old backup changed the router: %+v", second.State.Blocks)
	}

	first.State.Blocks[0].Standing = home.Superseded
	if old.Restore(first); first.State.Blocks[0].Standing != home.Superseded {
		t.Error("restoring a claim that has lost made the router serve it again")
	}
	of(second).Restore(first)
	if b := first.State.Block("essays"); b.Claim != moved.Claim || b.Standing != home.Held || len(first.Ring.Seeds) != 2 {
		t.Errorf("a newer backup gave %+v", b)
	}
}

func TestOnlyTheOriginVouchesForABackup(t *testing.T) {
	for name, c := range map[string]struct {
		since  func(*home.Dir, *Backup) error
		paused bool
	}{
		"still there":     {func(*home.Dir, *Backup) error { return nil }, false},
		"another machine": {func(_ *home.Dir, b *Backup) error { b.Origin.Machine[0]++; return nil }, true},
		"version 1":       {func(_ *home.Dir, b *Backup) error { b.Origin = Origin{}; return nil }, true},
		"directory lost":  {func(d *home.Dir, _ *Backup) error { return os.RemoveAll(d.Path("")) }, true},
		"state lost":      {func(d *home.Dir, _ *Backup) error { return os.Remove(d.Path("state.json")) }, true},
		"state damaged":   {func(d *home.Dir, _ *Backup) error { return os.WriteFile(d.Path("state.json"), []byte("{"), 0o600) }, true},
		"another router":  {func(d *home.Dir, _ *Backup) error { _, err := d.RenewIdentity(); return err }, true},
		"superseded":      {func(d *home.Dir, b *Backup) error { return d.Supersede(b.Blocks[0].Claim) }, true},
	} {
		first, dir := router(t, "essays"), must(home.Create(t.TempDir(), config.Default()))
		ada := must(first.State.Blocks[0].AddReader("ada", home.Mesh{}))
		b, second := of(first), router(t)
		b.Origin = OriginOf(dir)
		if err := errors.Join(dir.Update(func(s *home.State) error { s.Blocks = first.State.Blocks; return nil }), c.since(dir, b)); err != nil {
			t.Fatal(err)
		}
		b.Vet()
		b.Restore(second)
		block := second.State.Block("essays")
		if block.Admits(ada) == c.paused || (len(block.Services) == 0) != c.paused || block.Link() != first.State.Blocks[0].Link() {
			t.Errorf("%s: the block is %+v", name, block)
		}
		if block.Resume(); !block.Admits(ada) || !reflect.DeepEqual(block.Services, first.State.Blocks[0].Services) {
			t.Errorf("%s: resuming gave %+v", name, block)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(must(json.Marshal(of(router(f, "essays", "poems")))))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if b, err := decode(plain); err == nil {
			owner := router(t)
			owner.Network = claim.NetworkNamed(b.Network)
			if b.Restore(owner); owner.Verify() != nil {
				t.Errorf("restored something damaged: %v", owner.Verify())
			}
		}
	})
}

func FuzzOpen(f *testing.F) {
	key := must(age.GenerateHybridIdentity())
	f.Add(must(of(router(f, "essays")).Seal(must(age.GenerateHybridIdentity()).Recipient())))
	f.Add([]byte(armor.Header + "\r\nYWdl\r\n" + armor.Footer))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if _, err := open(sealed, key); err == nil {
			t.Error("it opened with the wrong key")
		}
	})
}
