package edition

import (
	"maps"
	"slices"
	"testing"
)

func TestImportsJoin(t *testing.T) {
	imported := func(name, content string, earlier ...Content) Import {
		return Import{Path: Path{Name: name}, Content: text(content), Earlier: earlier}
	}
	folder := []Found{{Name: "same", Content: text("s")}, {Name: "edited", Content: text("second")}, {Name: "undone", Content: text("first")}, {Name: "deleted"}}
	doubt := Content{Kind: Unknown}
	for name, c := range map[string]struct {
		merelyBehind []Run
		want         map[string]Content
	}{
		"merely behind": {[]Run{{2}}, map[string]Content{"same": text("s"), "edited": text("second"), "undone": text("first")}},
		"perhaps later": {nil, map[string]Content{"same": text("s"), "edited": text("second"), "undone": doubt, "deleted": doubt}},
	} {
		var first, follower Holder
		first.Import(Run{1}, []Import{imported("same", "s"), imported("edited", "second"), imported("undone", "first")})
		follower.Import(Run{2}, []Import{imported("same", "s"), imported("edited", "first"), imported("undone", "second", text("first")), imported("deleted", "d")})
		first.SetBack()
		first.Begin(Run{3})
		if err := first.Join(follower.Edition().Since(nil), c.merelyBehind...); err != nil {
			t.Fatal(err)
		}
		first.Scan(Scan{Found: folder})
		follower.take(t, &first)
		if got := maps.Collect(follower.Edition().List(0)); !maps.Equal(got, c.want) {
			t.Errorf("%s: the follower has %v", name, got)
		}
		if behind := c.merelyBehind != nil; first.Behind() != behind || behind != (slices.Collect(first.Unsettled(0)) == nil) {
			t.Errorf("%s: it is behind: %v, and %v are unsettled", name, first.Behind(), slices.Collect(first.Unsettled(0)))
		}
		if !first.Edition().At(Path{Name: "edited"}).LeftBehind(text("first")) {
			t.Errorf("%s: the follower's version is not remembered", name)
		}
	}
}

func TestAFolderThatIsKnownToBeOlderPassesForNothingNew(t *testing.T) {
	folder := []Found{{Name: "same", Content: text("s")}, {Name: "edited", Content: text("first")}, {Name: "withdrawn", Content: text("w")}}
	hashing := slices.Clone(folder)
	for i := range hashing {
		hashing[i].Content = Content{Kind: Unhashed, Size: 1}
	}
	for _, scanned := range [][]Found{folder, hashing} {
		first, follower := firstHolder(1), &Holder{}
		first.Scan(Scan{Found: scanned})
		follower.Import(Run{2}, []Import{{Path: Path{Name: "same"}, Content: text("s")}, {Path: Path{Name: "edited"}, Content: text("second")}})
		d := follower.Edition().Since(first.Edition().Vector())
		if err := first.Join(d); err != nil {
			t.Fatal(err)
		}
		first.Outdate(0, d)
		*first = reloaded(disk{Holder: *first}).Holder
		first.Begin(Run{3})
		for _, found := range [][]Found{scanned, folder, folder} {
			first.Scan(Scan{Found: found})
		}
		e, doubt := first.Edition(), Content{Kind: Unknown}
		if got := maps.Collect(e.List(0)); !maps.Equal(got, map[string]Content{"same": text("s"), "edited": doubt}) || e.At(Path{Name: "edited"}).Kept() != text("second") {
			t.Errorf("the edition has %v", got)
		}
		if got := slices.Collect(first.Unsettled(0)); !slices.Equal(got, []string{"edited", "withdrawn"}) {
			t.Errorf("%v are unsettled", got)
		}
	}
}

// A follower takes two files that return to earlier contents for a large loss.
func TestAnEditThatAFollowerMissedBeforeItsImportIsNoReturn(t *testing.T) {
	edited, undone := Path{Name: "edited"}, Path{Name: "undone"}
	for _, behind := range []bool{false, true} {
		var first, follower Holder
		first.Import(Run{1}, []Import{{Path: edited, Content: text("second")}, {Path: undone, Content: text("first")}})
		follower.Import(Run{2}, []Import{{Path: edited, Content: text("first")}, {Path: undone, Content: text("second"), Earlier: []Content{text("first")}}})
		if behind {
			first.SetBack()
		}
		first.Begin(Run{3})
		first.See(Signpost{})
		if err := first.Join(follower.Edition().Since(nil), Run{2}); err != nil {
			t.Fatal(err)
		}
		follower.take(t, &first)
		if e := follower.Edition(); !behind && !e.At(edited)[0].isNew() || e.At(undone)[0].isNew() {
			t.Errorf("the follower has %v and %v", e.At(edited), e.At(undone))
		}
		if _, answers := first.Answer(edited); answers == behind {
			t.Errorf("behind: %v, and it answers: %v", behind, answers)
		}
	}
}
