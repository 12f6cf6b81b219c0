package home

import (
	"reflect"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// told is a mesh that has every notice which these blocks owe it.
func told(blocks ...*Block) Mesh {
	var has []claim.Address
	for _, b := range blocks {
		for _, n := range b.Notices() {
			has = append(has, n.Address(network))
		}
	}
	return Mesh{Network: network, Has: func(a claim.Address) bool { return slices.Contains(has, a) }}
}

// recovered takes a block back with nothing but its phrase.
func recovered(t *testing.T, o Owner, newest claim.Claim, mesh Mesh) *Block {
	t.Helper()
	paper := Owner{Network: network, State: &State{}, Ring: &Keyring{Seeds: o.Ring.Seeds}, Claimed: mesh.Has}
	mesh.Network = network
	key, _ := paper.Ring.Recover(mesh, &newest)
	key.Name = "found"
	check(t, paper.Reclaim(paper.AddKey(key), &newest, AsBefore))
	found := paper.State.Block("found")

	// The key may have been found before the notices came, so the rekey must look for them too.
	early := Owner{Network: network, State: &State{}, Ring: &Keyring{Seeds: o.Ring.Seeds}, Claimed: mesh.Has}
	key, _ = early.Ring.Derives(network, &newest)
	key.Name = "found"
	check(t, early.Reclaim(early.AddKey(key), &newest, AsBefore))
	got := early.State.Block("found").Links
	if got.Public = got.Public || found.Links.Public; !reflect.DeepEqual(got, found.Links) { // it may be unlisted, to be safe
		t.Errorf("a key that knew of no notice gave %+v, and not %+v", got, found.Links)
	}
	return found
}

// asOfVersion2 drops what release 0.2 did not store.
func asOfVersion2(b *Block) {
	b.Links.ReaderKey, b.Links.NoticeKey, b.Links.Ending = Key{}, Key{}, Link{}
}

func TestTheMeshTellsEveryCopyOfARevocation(t *testing.T) {
	for _, age := range []func(*Block){func(*Block) {}, asOfVersion2} {
		o, b := holder(t, AsBefore)
		age(b)
		ada, ben := must(b.AddReader("ada", Mesh{})), must(b.AddReader("ben", Mesh{}))
		second, rekeyed := b.Clone(), Owner{Network: network, State: &State{Blocks: []Block{b.Clone()}}, Ring: o.Ring}
		b.RemoveReader("ada")
		mesh := told(b)
		if !second.Admits(ada) || second.AdmitsIn(mesh, ada) || !second.AdmitsIn(mesh, ben) || !second.AdmitsIn(mesh, b.Link()) {
			t.Error("a copy must refuse that link, and no other")
		}
		if second.Heed(mesh); second.Admits(ada) || !second.Admits(ben) || slices.ContainsFunc(second.Awaited(network), mesh.Has) {
			t.Errorf("the copy has %+v", second.Links)
		}
		rekeyed.Claimed = mesh.Has
		check(t, rekeyed.Reclaim("essays", &b.Claim, AsBefore))
		if got := rekeyed.State.Block("essays"); got.Admits(ada) || !got.Admits(ben) {
			t.Errorf("a rekey from an old copy gave %+v", got.Links)
		}
	}
}

func TestANoticeLooksLikeAnyNewBlock(t *testing.T) {
	_, b := holder(t, AsBefore)
	notice, _ := b.NoticeOf(must(b.AddReader("ada", Mesh{})))
	held := notice.Block(network)
	check(t, held.Verify(network))
	if held.Claim.Version() != unlistedBit|firstVersion(serialOf(&held.Claim)) || serialOf(&held.Claim) == serialOf(&b.Claim) || held.Public() {
		t.Errorf("its version is %x, and its block's %x", held.Claim.Version(), b.Claim.Version())
	}
}

func TestPaperBringsReadersBackButNoRevokedLink(t *testing.T) {
	o, b := holder(t, AsBefore)
	first, ben := must(b.AddReader("ada", Mesh{})), must(b.AddReader("ben", Mesh{}))
	b.RemoveReader("ada")
	second := must(b.AddReader("ada", Mesh{}))
	mesh := told(b)
	found := recovered(t, o, b.Claim, mesh)
	if first == second || must(found.AddReader("ben", mesh)) != ben || must(found.AddReader("ada", mesh)) != second || found.Admits(first) {
		t.Errorf("recovery gave %+v", found.Links)
	}
	if found.AdoptReader("eve", first, mesh) == nil || found.AdoptReader("eve", ben, mesh) == nil || found.AdoptReader("eve", b.Link(), mesh) == nil {
		t.Error("a link was adopted that is revoked, another's or the main one")
	}
	random := ben
	random.Pass[0]++
	if check(t, found.AdoptReader("cy", random, mesh)); found.ReaderOf(random) != "cy" {
		t.Error("an old link was not adopted")
	}
}

func TestNoOldCopyBringsBackASeizedLink(t *testing.T) {
	long.Test(t)
	o, b := holder(t, AsBefore)
	ada := must(b.AddReader("ada", Mesh{}))
	seized := b.Clone()
	check(t, o.Renew("essays", &claim.Claim{}, AsBefore))
	mesh := told(b)
	stale := Owner{Network: network, State: &State{Blocks: []Block{seized.Clone()}}, Ring: &Keyring{Seeds: o.Ring.Seeds}, Claimed: mesh.Has}
	check(t, stale.Reclaim("essays", &b.Claim, AsBefore))
	stale.State.Blocks[0].Resume()
	upgraded := Owner{Network: network, State: &State{Blocks: []Block{seized.Clone()}}, Ring: &Keyring{}}
	for name, got := range map[string]*Block{
		"renewed": b, "old backup restored": o.AddBlock(seized.Clone()), "new backup restored": upgraded.AddBlock(b.Clone()),
		"rekeyed from an old backup": &stale.State.Blocks[0], "recovered": recovered(t, o, b.Claim, mesh),
	} {
		check(t, got.Verify(network))
		again := must(got.AddReader("ada", mesh))
		if got.Link() != b.Link() || got.Secret() == seized.Secret() || got.Admits(ada) || got.Admits(seized.Link()) || !b.Admits(again) {
			t.Errorf("%s: %+v", name, got.Links)
		}
	}
	if seized.AdmitsIn(mesh, seized.Link()) {
		t.Error("a copy with the old links answers")
	}
	if seized.Heed(mesh); seized.Standing != Superseded {
		t.Errorf("a copy with the old links is %s", seized.Standing)
	}

	before := b.Link()
	b.Standing = GivenUp
	check(t, o.Renew("essays", &claim.Claim{}, AsBefore))
	b.Standing, b.Key = GivenUp, claim.ServingKey{}
	if b.Admits(before) || recovered(t, o, b.Claim, told(b)).Admits(before) {
		t.Error("a block that was given up keeps its seized link")
	}
	if check(t, o.Reclaim("essays", &claim.Claim{}, AsBefore)); b.Admits(before) {
		t.Error("a block that was given up came back with its seized link")
	}
}
