package home

import (
	"bytes"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/store"
)

func holder(t *testing.T, listing Listing) (Owner, *Block) {
	t.Helper()
	o := Owner{Network: network, State: &State{}, Ring: &Keyring{}}
	check(t, o.Mint("essays", listing))
	return o, o.State.Block("essays")
}

func TestOnlyCurrentLinksAreAdmitted(t *testing.T) {
	o, b := holder(t, AsBefore)
	main, ada, ben := b.Link(), must(b.AddReader("ada", Mesh{})), must(b.AddReader("ben", Mesh{}))
	if main != claim.BlockKey(o.Ring.Keys[0].Key).MainLink(network) || b.Secret() != ada.Secret || b.ReaderOf(ada) != "ada" || b.ReaderOf(main) != "" {
		t.Errorf("the links are %+v", b.Links)
	}
	b.RemoveReader("ben")
	again, bare := must(b.AddReader("ben", Mesh{})), claim.Link{Block: b.Address}
	for link, want := range map[claim.Link]bool{
		main: true, ada: true, again: true, ben: false, bare: false,
		{Block: b.Address, Secret: main.Secret}: false,
		{Block: b.Address, Pass: main.Pass}:     false,
		{Secret: main.Secret, Pass: main.Pass}:  false,
	} {
		if b.Admits(link) != want {
			t.Errorf("%s: admitted: %v", link.Host(), !want)
		}
	}
	if b.MakePublic(); !b.Admits(bare) || !b.Admits(ada) || b.Link() != bare || b.Secret() != (claim.Secret{}) {
		t.Errorf("the public block has %+v", b.Links)
	}
}

func TestOldCopiesOpenNothing(t *testing.T) {
	o, b := holder(t, Public)
	public := b.Clone()
	check(t, o.Reclaim("essays", &claim.Claim{}, Unlisted))
	ada, ben := must(b.AddReader("ada", Mesh{})), must(b.AddReader("ben", Mesh{}))
	b.Publish(Service{Port: 80, Folder: "/drafts"})
	shared := b.Clone()
	b.RemoveReader("ada")
	b.Services = nil
	o.AddBlock(public.Clone())
	if o.AddBlock(shared.Clone()); b.Public() || b.Admits(ada) || !b.Admits(ben) || len(b.Services) > 0 {
		t.Errorf("old copies gave %+v", b)
	}

	// An old disk, or the bare key, takes the block back.
	check(t, o.Reclaim("essays", &claim.Claim{}, AsBefore))
	for _, blocks := range [][]Block{{public}, {shared}, nil} {
		stale := Owner{Network: network, State: &State{Blocks: blocks}, Ring: o.Ring}
		check(t, stale.Reclaim("essays", &b.Claim, AsBefore))
		if got := stale.State.Block("essays"); got.Link() != b.Link() || got.Public() || got.Admits(ada) || !got.Claim.Beats(&b.Claim) {
			t.Errorf("taking it back gave %+v", got)
		}
	}
}

func TestDamageNeverReadsAsLessHiding(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	whole := string(must(os.ReadFile(d.Path(store.StateFile))))
	main := read(d).State.Block("essays").Link().ShortHost()
	for _, edit := range [][2]string{
		{`"legs": 2`, `"legs": null`},
		{`"legs": 2`, `"leg": 2`},
		{`"legs": 2`, `"legs": 2, "stay_dark": null`},
		{`"version": 9`, `"version": 9, "friends": null`},
		{`"blocks"`, `"block"`},
		{`"main": "` + main + `"`, ``},
		{main, main[:30] + strings.Repeat("a", 10) + main[40:]},
	} {
		put(t, d, store.StateFile, strings.Replace(whole, edit[0], edit[1], 1))
		if _, err := d.State(); err == nil || !strings.Contains(err.Error(), "damaged") || strings.Contains(err.Error(), main[40:60]) {
			t.Errorf("%s: %v", edit[1], err)
		}
	}
	put(t, d, store.StateFile, strings.Replace(whole, `"legs": 2,`, ``, 1))
	if legs := read(d).State.Block("essays").Legs; legs != DefaultLegs {
		t.Errorf("a block that names no legs has %d", legs)
	}
}

func TestNoOldKeyringIsLeftOnTheDisk(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot replace an open file")
	}
	d := newDir(t)
	check(t, mint(d, "essays"))
	put(t, d, "."+store.KeysFile+".new1", "a killed writer's keys")
	old := []*os.File{must(os.Open(d.Path(store.KeysFile))), must(os.Open(d.Path("." + store.KeysFile + ".new1")))}
	check(t, mint(d, "poems"))
	for _, file := range old {
		if left := must(io.ReadAll(file)); len(left) == 0 || len(bytes.Trim(left, "\x00")) > 0 {
			t.Errorf("%s still holds %q", file.Name(), left)
		}
		file.Close()
	}
	check(t, os.Link(d.Path(store.KeysFile), d.Path("snapshot")))
	check(t, mint(d, "letters"))
	if !bytes.Contains(must(os.ReadFile(d.Path("snapshot"))), []byte("poems")) {
		t.Error("a snapshot of the keys was wiped")
	}
}

func TestOrdinaryNames(t *testing.T) {
	for folder, want := range map[string]string{
		"Photos (2024)": "photos-2024", "Ada’s essays": "adas-essays", "_site": "site", "R&D": "r-d", "My essays": "my-essays", "v1.2": "v1.2",
		"Cafe\u0301": "café", "Caf\xe9": "caf", "日记": "日记", "(((": "site", "\u0301": "site", strings.Repeat("я", 80): strings.Repeat("я", 64),
	} {
		if got := naming.After("/home/" + folder); got != want || must(naming.Clean("block", got)) != got {
			t.Errorf("%q is named %q", folder, got)
		}
	}
	for typed, want := range map[string]string{
		"Cafe\u0301.wick": "café", "xn--caf-dma": "café", "Straße": "straße", "图书馆": "图书馆", "مكتبة": "مكتبة", "ab--c": "ab--c",
		"": "", "a b": "", "a.b": "", "-a": "", "a_b": "", strings.Repeat("a", 21): "",
	} {
		if got, err := CleanNickname(typed); got != want || (err == nil) != (want != "") {
			t.Errorf("the nickname %q gives %q, %v", typed, got, err)
		}
	}
	if got := naming.Quote("o'brien & co"); got != `'o'\''brien & co'` {
		t.Errorf("quoted as %s", got)
	}
}
