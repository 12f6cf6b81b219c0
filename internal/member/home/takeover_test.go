package home

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// heirOf is another router with a copy of a block and its seeds.
func heirOf(o Owner, b *Block, mesh Mesh) Owner {
	heir := Owner{Network: network, State: &State{}, Ring: &Keyring{Seeds: o.Ring.Seeds}, Claimed: mesh.Has}
	heir.AddBlock(b.Clone())
	return heir
}

// inTurn checks a signature, and lets the tick pass that the next command would wait for.
func inTurn(t *testing.T, err error) {
	t.Helper()
	check(t, err)
	time.Sleep(TickLength)
}

func TestARekeyBeatsAnUnlistingThatNobodyHasSeen(t *testing.T) {
	synctest.Test(t, rekeyAfterAnUnlisting)
}

func rekeyAfterAnUnlisting(t *testing.T) {
	time.Sleep(time.Until(firstDay.AddDate(0, 0, 3)))
	o, b := holder(t, Public)
	first, heir := b.Claim, heirOf(o, b, Mesh{})
	inTurn(t, o.Reclaim("essays", &claim.Claim{}, Unlisted))
	check(t, heir.Renew("essays", &first, AsBefore))
	got := heir.State.Block("essays")
	if check(t, got.Verify(network)); !got.Claim.Beats(&b.Claim) || !got.Public() || !got.Link().Bare() {
		t.Errorf("the heir has the version %x against %x, and the link %s", got.Claim.Version(), b.Claim.Version(), got.Host())
	}
	if b.AdmitsIn(told(got), b.Link()) {
		t.Error("the unseen links outlast the new ones")
	}
}

func TestPaperBringsABlockBackPublicOnlyIfItAlwaysWas(t *testing.T) {
	long.Test(t)
	t.Parallel()
	d := granting(t)
	backup := read(d).State.Blocks[0]
	for i, step := range []struct {
		listing Listing
		public  bool
	}{{AsBefore, true}, {AsBefore, true}, {Unlisted, false}, {Public, false}} {
		check(t, own(d, func(o Owner) error { return o.Reclaim("essays", &claim.Claim{}, step.listing) }))
		o, mesh := read(d), meshOf(d)
		newest, heir := o.State.Blocks[0].Claim, heirOf(o, &backup, mesh)
		check(t, heir.Reclaim("essays", &newest, AsBefore))
		if paper := recovered(t, o, newest, mesh); paper.Public() != step.public || heir.State.Blocks[0].Public() != step.public {
			t.Errorf("after step %d it is public from paper: %v, and from a backup: %v", i, paper.Public(), heir.State.Blocks[0].Public())
		}
		if recovered(t, o, newest, Mesh{}).Public() {
			t.Errorf("after step %d it is public although the mesh does not say so", i)
		}
	}
}

func TestPaperRevivesNoRevokedLinkOfAnUpgradedBlock(t *testing.T) {
	o, b := holder(t, AsBefore)
	asOfVersion2(b)
	b.LearnReaderKey(network, o.Ring.Keys[0])
	leaked := must(b.AddReader("ada", Mesh{}))
	second := b.Clone()
	asOfVersion2(&second)
	b.RemoveReader("ada")
	current, mesh := must(b.AddReader("ada", Mesh{})), told(b)
	found := recovered(t, o, b.Claim, mesh)
	if must(found.AddReader("ada", mesh)) != current || found.AdoptReader("eve", leaked, mesh) == nil || second.AdmitsIn(mesh, leaked) {
		t.Errorf("recovery gave %+v", found.Links)
	}
}

func TestNoOldBackupMakesALinkForARevokedReader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, age := range []func(*Block){func(*Block) {}, asOfVersion2} {
		for renewalsBefore := range 3 {
			d := newDir(t)
			check(t, mint(d, "essays"))
			alter(t, d, func(_ *State, b *Block) {
				age(b)
				must(b.AddReader("ada", Mesh{}))
				must(b.AddReader("mallory", Mesh{}))
			})
			backup := read(d).State.Blocks[0]
			check(t, reclaim(d, "essays", claim.Claim{}, nil))
			for n := range 3 {
				if n == renewalsBefore {
					alter(t, d, func(_ *State, b *Block) { b.RemoveReader("mallory") })
				}
				if n < 2 {
					check(t, own(d, func(o Owner) error { return o.Renew("essays", &claim.Claim{}, AsBefore) }))
				}
			}
			for _, renew := range []bool{false, true} {
				heir := heirOf(read(d), &backup, meshOf(d))
				check(t, heir.reclaim("essays", &read(d).State.Blocks[0].Claim, AsBefore, renew))
				if readers := heir.State.Blocks[0].Links.Readers; len(readers) != 1 || readers[0].Name != "ada" {
					t.Errorf("revoked after %d renewals, and renewed again: %v: %+v", renewalsBefore, renew, readers)
				}
			}
		}
	}
}

// renewByOne gives a block the links that release 0.3.1 would.
func renewByOne(o Owner, b *Block) {
	key := &o.Ring.Keys[0]
	key.Renewals++
	b.relink(key.links(network, key.Renewals, 0), Mesh{})
}

func TestAnHeirsNewLinksAreNoneThatItsFriendsHaveMissed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	synctest.Test(t, renewAfterMissedRenewals)
}

func renewAfterMissedRenewals(t *testing.T) {
	time.Sleep(time.Until(firstDay.AddDate(0, 0, 3)))
	for missed := range 2 * endedAhead {
		for _, rekeysFirst := range []bool{false, true} {
			o, b := holder(t, AsBefore)
			known, heir, byOne := b.Claim, heirOf(o, b, Mesh{}), missed < endedAhead
			for range missed % endedAhead {
				if byOne {
					renewByOne(o, b)
				} else {
					inTurn(t, o.Renew("essays", &claim.Claim{}, AsBefore))
				}
			}
			if rekeysFirst {
				check(t, heir.Reclaim("essays", &known, AsBefore))
			}
			check(t, heir.Renew("essays", &known, AsBefore))
			got := heir.State.Block("essays")
			mesh := told(b, got)
			if got.AdmitsIn(mesh, b.Link()) || !got.Claim.Beats(&b.Claim) || byOne && b.AdmitsIn(mesh, b.Link()) || !got.AdmitsIn(mesh, got.Link()) {
				t.Errorf("in case %d, the seized link works or the new one does not", missed)
			}
			if recovered(t, o, got.Claim, mesh).Link() != got.Link() {
				t.Error("paper does not bring the new link back")
			}
		}
	}
}

func TestHeirsWhoseClocksAreBehindSeldomMakeTheSameLinks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // in the year 2000
		o, b := holder(t, AsBefore)
		made := map[claim.Link]bool{}
		for range 8 {
			heir := heirOf(o, b, Mesh{})
			check(t, heir.Renew("essays", &b.Claim, AsBefore))
			got := heir.State.Block("essays")
			if made[got.Link()] = true; recovered(t, o, got.Claim, told(got)).Link() != got.Link() {
				t.Error("paper does not bring the new link back")
			}
		}
		if len(made) < 6 {
			t.Errorf("8 heirs made %d links", len(made))
		}
	})
}

func TestAnOldDiskNeverRepeatsLinksThatItsFriendsHaveMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay.AddDate(0, 0, 3)))
		d := newDir(t)
		check(t, mint(d, "essays"))
		old := copyOf(t, d.Path(""))
		for _, disk := range []*Dir{d, old} {
			check(t, own(disk, func(o Owner) error { return o.Renew("essays", &claim.Claim{}, AsBefore) }))
			time.Sleep(2 * time.Second)
		}
		seized, got := read(d).State.Blocks[0], read(old).State.Blocks[0]
		if got.Link() == seized.Link() || !got.Claim.Beats(&seized.Claim) || recovered(t, read(d), got.Claim, meshOf(d, old)).Link() != got.Link() {
			t.Error("the old disk has made the same links, or its claim loses, or paper finds others")
		}
	})
}

func TestAPlainRekeyNeverGoesToLinksThatARivalMadeUnseen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay.AddDate(0, 0, 3)))
		o, b := holder(t, AsBefore)
		heir := heirOf(o, b, Mesh{})
		check(t, heir.Renew("essays", &b.Claim, AsBefore))
		time.Sleep(time.Hour) // as for a seized router whose clock was ahead
		check(t, o.Renew("essays", &claim.Claim{}, AsBefore))
		got := heir.State.Block("essays")
		heir.Claimed = told(b, got).Has
		wantError(t, heir.Reclaim("essays", &b.Claim, AsBefore), "--new-links")
		if check(t, heir.Renew("essays", &b.Claim, AsBefore)); got.Link() == b.Link() || b.AdmitsIn(told(b, got), b.Link()) {
			t.Error("the seized link works")
		}
	})
}

func TestHeirsThatRenewInTurnNeverMakeTheSameLinks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, apart := range []time.Duration{2 * time.Second, 4 * time.Minute, 24 * time.Hour} {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			heirsInTurn(t, apart)
		})
	}
}

func heirsInTurn(t *testing.T, apart time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay.Add(24*time.Hour - 30*time.Second))) // so that the heirs cross into another era
		d := newDir(t)
		check(t, mint(d, "essays"))
		alter(t, d, func(_ *State, b *Block) { must(b.AddReader("ada", Mesh{})); must(b.AddReader("mallory", Mesh{})) })
		o, made := read(d), map[claim.Link]bool{}
		backup := o.State.Blocks[0]
		var heirs []*Dir
		for range 9 {
			time.Sleep(apart)
			heir := newDir(t)
			check(t, own(heir, func(h Owner) error {
				h.Ring.Seeds = o.Ring.Seeds
				h.AddBlock(backup.Clone())
				return h.Renew("essays", &backup.Claim, AsBefore)
			}))
			if heirs = append(heirs, heir); len(heirs) == 2 {
				alter(t, heir, func(_ *State, b *Block) { b.RemoveReader("mallory") })
			}
			got, mesh := read(heir).State.Blocks[0], meshOf(heirs...)
			if made[got.Link()] || !got.AdmitsIn(mesh, got.Link()) || backup.AdmitsIn(meshOf(heir), backup.Link()) {
				t.Fatalf("heir %d has links that were made before or do not work, or the first links work", len(heirs))
			}
			made[got.Link()] = true
			late := heirOf(o, &backup, mesh)
			check(t, late.Reclaim("essays", &got.Claim, AsBefore))
			if back := late.State.Block("essays"); back.Link() != got.Link() || recovered(t, o, got.Claim, mesh).Link() != got.Link() {
				t.Fatalf("paper or the backup does not bring back the links of heir %d", len(heirs))
			} else if (back.Links.reader("mallory") == nil) != (len(heirs) >= 2) {
				t.Fatalf("after heir %d the backup brings the readers %v", len(heirs), back.Links.Readers)
			}
		}
	})
}

// A follower of release 0.3.1 stores the links without their era and leap.
func TestAFollowerThatHasDroppedTheEraKeepsItsLinks(t *testing.T) {
	long.Test(t)
	for renewals := range 2 {
		o, b := holder(t, AsBefore)
		for range renewals {
			check(t, o.Renew("essays", &claim.Claim{}, AsBefore))
		}
		must(b.AddReader("ada", Mesh{}))
		b.RemoveReader("ada")
		must(b.AddReader("ada", Mesh{}))
		backup := b.Clone()
		check(t, o.Renew("essays", &claim.Claim{}, AsBefore))
		ada, mesh := must(b.AddReader("ada", Mesh{})), told(&backup, b)
		for _, restores := range []bool{false, true} {
			heir := heirOf(o, b, mesh)
			got := heir.State.Block("essays")
			got.Links.Era, got.Links.Leap, got.Links.Salt, got.Links.Left = 0, 0, 0, nil
			heir.State.Follows = []Following{{Name: "essays", Link: b.Links.Main}}
			if restores {
				if heir.AddBlock(backup.Clone()); got.checkLinks() != nil || got.Link() != b.Link() {
					t.Errorf("after %d renewals, the backup has spoilt its links: %v", renewals, got.checkLinks())
				}
			}
			check(t, heir.Reclaim("essays", &b.Claim, AsBefore))
			if link := must(got.AddReader("ada", mesh)); link != ada {
				t.Errorf("after %d renewals and a restore (%v), the takeover has revoked a good link", renewals, restores)
			}
		}
	}
}

func TestWithoutAMarkTheOwnSeedIsTheOneThatHasMadeASiteHere(t *testing.T) {
	ben, b := holder(t, AsBefore)
	ada := Owner{Network: network, State: &State{}, Ring: &Keyring{}}
	check(t, ada.Mint("mine", AsBefore))
	hers := ada.Ring.Seeds[0]
	ada.AddBlock(b.Clone())
	check(t, ada.Reclaim(ada.AddKey(ben.Ring.Keys[0]), &b.Claim, AsBefore))
	ada.Ring = &Keyring{Removed: true} // as release 0.5.0 leaves it
	if ada.AddSeed(ben.Ring.Seeds[0]); ada.Mint("later", AsBefore) == nil {
		t.Fatal("his phrase owns her new site")
	}
	ada.AddSeed(hers)
	if check(t, ada.Mint("later", AsBefore)); len(ada.BeyondPhrases(hers)) != 1 {
		t.Errorf("her phrase does not own %v", ada.BeyondPhrases(hers))
	}
}
