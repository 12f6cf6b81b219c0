package edition

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func text(s string) Content {
	return Content{Kind: File, Size: int64(len(s)), Sum: sha256.Sum256([]byte(s))}
}

func firstHolder(run byte) *Holder {
	h := &Holder{}
	h.Begin(Run{run})
	return h
}

func (h *Holder) put(name string, c Content) { h.Scan(Scan{Found: []Found{{Name: name, Content: c}}}) }

func (h *Holder) take(t testing.TB, from *Holder) {
	t.Helper()
	data, _ := from.Edition().Since(h.Edition().Vector()).MarshalBinary()
	var d Difference
	if err := errors.Join(d.UnmarshalBinary(data), h.Merge(d)); err != nil {
		t.Fatal(err)
	}
}

func whole(h *Holder) string { return string(h.AppendUpdate(nil, &Holder{})) }

// forks has a few first holders change paths that clash, and merge at random. It calls each after every step.
func forks(t testing.TB, seed uint64, each func(i int, h *Holder)) []*Holder {
	random, all := rand.New(rand.NewPCG(seed, 2)), []*Holder{firstHolder(3), firstHolder(1), firstHolder(2)}
	names := []string{"a", "a.txt", "a/", "a/b", "a/b/", "a/b/c", "a0", "b/", "b/a"}
	for step := range 60 {
		i := random.IntN(len(all))
		h, name := all[i], names[random.IntN(len(names))]
		h.SetTime(time.UnixMilli(int64(step - 5)))
		switch n := random.IntN(10); {
		case n < 3:
			h.take(t, all[random.IntN(len(all))])
		case n < 5:
			h.Scan(Scan{Found: []Found{{Name: name}}, Replaced: n == 4})
		case n == 5:
			h.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{byte(step), 1} })
			h.SetMemo(name, strings.Repeat("x", random.IntN(2)))
			h.AcceptLosses(0)
		case n == 6:
			h.take(t, all[0])
			h.Acknowledge(name, all[0].Edition().Vector(), all[0].Edition().Vector())
			h.Trust(all[0].Edition().Vector())
		case strings.HasSuffix(name, "/"):
			h.put(name, Content{Kind: Directory})
		default:
			h.put(name, text(fmt.Sprint(random.IntN(4))))
		}
		each(i, h)
	}
	return all
}

func TestMergesAgreeInAnyOrder(t *testing.T) {
	for seed := range uint64(100) {
		var snapshots []Holder
		forks(t, seed, func(_ int, h *Holder) { snapshots = append(snapshots, *h) })
		var results [2]Holder
		for i := range results {
			for _, at := range rand.New(rand.NewPCG(seed, uint64(i))).Perm(len(snapshots)) {
				if i == 0 {
					results[i].take(t, &snapshots[at])
				} else if err := results[i].Merge(snapshots[at].Edition().Since(nil)); err != nil {
					t.Fatal(err)
				}
			}
		}
		if whole(&results[0]) != whole(&results[1]) {
			t.Fatalf("seed %d: differences and whole editions, in two orders, give two editions", seed)
		}
	}
}

func TestADifferenceForALaterEditionIsRefused(t *testing.T) {
	h := firstHolder(1)
	h.put("a", text("one"))
	base := h.Edition().Vector()
	h.put("b", text("two"))
	if _, err := (Edition{}).Merge(h.Edition().Since(base)); !errors.Is(err, ErrGap) {
		t.Errorf("got %v", err)
	}
}

func TestUpdatesRebuildTheHolderAndLeaveSnapshotsAlone(t *testing.T) {
	for seed := range uint64(100) {
		var saved, loaded [3]Holder
		var was [3]string
		forks(t, seed, func(i int, h *Holder) {
			if err := loaded[i].Update(h.AppendUpdate(nil, &saved[i])); err != nil || whole(&loaded[i]) != whole(h) {
				t.Fatalf("seed %d: the updates give another holder: %v", seed, err)
			}
			if whole(&saved[i]) != was[i] {
				t.Fatalf("seed %d: a snapshot has changed", seed)
			}
			saved[i], was[i] = *h, whole(h)
		})
	}
}

func TestTheListIsAlwaysATree(t *testing.T) {
	for seed := range uint64(100) {
		forks(t, seed, func(_ int, h *Holder) {
			var listed, walked []Found
			known := map[string]bool{"": true}
			for name, content := range h.Edition().List(0) {
				bare := strings.TrimSuffix(name, "/")
				if len(listed) > 0 && name <= listed[len(listed)-1].Name || known[bare] || !known[bare[:strings.LastIndex(bare, "/")+1]] {
					t.Fatalf("seed %d: %q is out of its place after %v", seed, name, listed)
				}
				listed, known[name] = append(listed, Found{Name: name, Content: content}), true
			}
			var walk func(dir string)
			walk = func(dir string) {
				for name, content := range h.Edition().Children(Path{Name: dir}) {
					walked = append(walked, Found{Name: name, Content: content})
					if content.Kind == Directory {
						walk(name)
					}
				}
			}
			walk("")
			if !slices.Equal(listed, walked) {
				t.Fatalf("seed %d: the list is %v, and a walk gives %v", seed, listed, walked)
			}
			for p, entries := range h.Edition().Under(Path{}) {
				if entries.exists() && !known[p.Name] && !known[p.Name+"/"] {
					t.Fatalf("seed %d: %q is not listed", seed, p.Name)
				}
			}
		})
	}
}

func TestFoldersOfOneBlockAreApart(t *testing.T) {
	h, other := firstHolder(1), FolderAt(80, 1)
	h.put("a", text("one"))
	h.Scan(Scan{Folder: other, Found: []Found{{Name: "a", Content: text("two")}, {Name: "b", Content: text("three")}}})
	h.Scan(Scan{Folder: other, Found: []Found{{Name: "a"}, {Name: "b", Content: text("three")}}, Replaced: true})
	if got := maps.Collect(h.Edition().List(0)); !maps.Equal(got, map[string]Content{"a": text("one")}) {
		t.Errorf("the first folder has %v", got)
	}
	if first, second := slices.Collect(h.Unsettled(0)), slices.Collect(h.Unsettled(other)); first != nil || !slices.Equal(second, []string{"a"}) {
		t.Errorf("%v and %v are unsettled", first, second)
	}
}

func TestARebuildWithANewNameDeletes(t *testing.T) {
	h := firstHolder(1)
	h.put("old", text("one"))
	h.Scan(Scan{Found: []Found{{Name: "old"}, {Name: "new", Content: text("two")}}, Replaced: true})
	if !h.Edition().At(Path{Name: "old"}).Is(Content{}) {
		t.Error("the dropped page is not deleted")
	}
}

func TestAnEntryRemembersItsLast64Contents(t *testing.T) {
	h := firstHolder(1)
	for i := range MaxEarlier + 2 {
		h.put("a", text(fmt.Sprint(i)))
	}
	if entries := h.Edition().At(Path{Name: "a"}); entries.LeftBehind(text("0")) || !entries.LeftBehind(text("1")) {
		t.Errorf("it has %d", len(entries[0].Earlier))
	}
}

func TestAWithdrawalOnAnOldDiskMeetsTheLaterFile(t *testing.T) {
	old, later := firstHolder(1), firstHolder(2)
	later.put("photo", text("with a place"))
	old.Withdraw(Path{Name: "photo"})
	later.take(t, old)
	if _, ok := later.Answer(Path{Name: "photo"}); ok {
		t.Error("the file is still served")
	}
}

func TestAFirstHolderThatIsBehindServesItsEditsAcrossARestart(t *testing.T) {
	h, lost := firstHolder(1), Signpost{Version: 1, ID: SignpostID{1}}
	h.See(Signpost{})
	h.put("essay", text("withdrawn since"))
	for run := range byte(2) {
		*h = reloaded(disk{Holder: *h}).Holder
		h.Begin(Run{10 + run})
		h.put("feed", text("news"))
		h.Begin(Run{20 + run})
		h.See(lost)
		_, essay := h.Answer(Path{Name: "essay"})
		if _, feed := h.Answer(Path{Name: "feed"}); h.Serving() || !h.AnswersSome() || essay || !feed {
			t.Errorf("start %d: it serves the essay: %v, and the feed: %v", run, essay, feed)
		}
	}
}

func TestTheFirstSignpostOfACopyPassesAFollowerWithItsList(t *testing.T) {
	h, same, other := firstHolder(1), &Holder{}, &Holder{}
	h.put("a", text("one"))
	other.take(t, h)
	h.put("a", text("two"))
	same.take(t, h)
	h.PutBack()
	for id := range byte(2) {
		s, _ := h.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{1 + id} })
		same.See(s)
		other.See(s)
		if same.Serving() != (id == 0) || other.Serving() {
			t.Errorf("signpost %d passes the same list: %v, and another: %v", id, same.Serving(), other.Serving())
		}
	}
}

func TestAConfirmedFollowerServesUntilTheNextSignpost(t *testing.T) {
	var h Holder
	h.See(Signpost{Version: 1, ID: SignpostID{1}})
	h.Confirm()
	confirmed := h.Serving()
	h.See(Signpost{Version: 2, ID: SignpostID{2}})
	if !confirmed || h.Serving() {
		t.Errorf("it serves: %v, and then: %v", confirmed, h.Serving())
	}
}

func TestAHolderThatIsDisplacedTwiceStopsPosting(t *testing.T) {
	h := firstHolder(1)
	for round := range byte(3) {
		s, ok := h.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{round, 1} })
		if ok != (round < 2) || h.Displaced() == ok {
			t.Fatalf("in round %d it posts: %v", round, ok)
		}
		h.See(s)
		h.See(Signpost{Version: s.Version + 1, ID: SignpostID{round, 2}})
		h.Confirm()
	}
}

func TestAcceptedLossesAreThoseBeforeTheConfirm(t *testing.T) {
	h, follower := firstHolder(1), &Holder{}
	h.put("a", text("one"))
	before := h.Edition().Latest()[0]
	h.Begin(Run{2})
	h.AcceptLosses(0)
	h.put("a", Content{})
	follower.take(t, h)
	if e := follower.Edition(); !e.LossAccepted(0, before) || e.LossAccepted(1, before) || e.LossAccepted(0, e.Latest()[0]) {
		t.Error("another loss than the earlier one of that folder is accepted")
	}
}

func TestATokenShowsOnlyToHoldersThatPathsHaveChanged(t *testing.T) {
	h, seal := firstHolder(1), [32]byte{1}
	empty := h.Edition().Token(seal)
	h.put("a", text("one"))
	token := h.Edition().Token(seal)
	h.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{1} })
	if token == empty || len(token) != len(empty) || h.Edition().Token(seal) != token {
		t.Errorf("the tokens are %s, %s and %s", empty, token, h.Edition().Token(seal))
	}
	if stamps, ok := OpenToken(seal, token); !ok || !slices.Equal(stamps, []Stamp{{Run{1}, 1}}) {
		t.Errorf("it opens as %v, %v", stamps, ok)
	}
	for _, bad := range []string{"", "zz", token[:24], token[:len(token)-2], h.Edition().Token([32]byte{2})} {
		if _, ok := OpenToken(seal, bad); ok {
			t.Errorf("%q opens", bad)
		}
	}
}

func TestNamesThatLeaveACopyAreRefused(t *testing.T) {
	for _, name := range []string{"", "/", "/a", "a//b", "../a", "a/../b", ".wick-mirror/record", "a\x00", strings.Repeat("a", MaxName+1)} {
		h := firstHolder(1)
		h.put(name, Content{Kind: map[bool]Kind{true: Directory, false: Unhashed}[strings.HasSuffix(name, "/")]})
		data, _ := h.Edition().Since(nil).MarshalBinary()
		if err := new(Difference).UnmarshalBinary(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%.20q gives %v", name, err)
		}
	}
}

// Whatever a holder sends, the merge of it can be stored, and opens again.
func FuzzDifference(f *testing.F) {
	all := forks(f, 1, func(int, *Holder) {})
	for _, h := range all {
		for _, base := range []Vector{nil, all[0].Edition().Vector()} {
			data, _ := h.Edition().Since(base).MarshalBinary()
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var d, again Difference
		if d.UnmarshalBinary(data) != nil {
			return
		}
		data, _ = d.MarshalBinary()
		if err := again.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(d, again) {
			t.Fatalf("it is written otherwise: %v", err)
		}
		h := *all[0]
		if h.Merge(d) == nil {
			h.Edition().ListHash()
			if err := new(Holder).Update([]byte(whole(&h))); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzUpdate(f *testing.F) {
	for _, h := range forks(f, 1, func(int, *Holder) {}) {
		f.Add([]byte(whole(h)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var h Holder
		if h.Update(data) == nil {
			if err := new(Holder).Update([]byte(whole(&h))); err != nil {
				t.Fatal(err)
			}
		} else if whole(&h) != "" {
			t.Fatal("a refused update has changed the holder")
		}
	})
}

func siteOf(t testing.TB, files int) (first, follower *Holder) {
	first, follower = firstHolder(1), &Holder{}
	found := make([]Found, files)
	for i := range found {
		name := fmt.Sprintf("folder-%d/page-%d.html", i%500, i)
		found[i] = Found{Name: name, Content: text(name)}
	}
	first.Scan(Scan{Found: found, Unwatched: true})
	follower.take(t, first)
	return first, follower
}

// editAndShare takes an edit from the scan to both holders' disks.
func editAndShare(t testing.TB, first, follower *Holder, n int) (written int) {
	before := [2]Holder{*first, *follower}
	first.put(fmt.Sprintf("folder-%d/page-%[1]d.html", n%100), text(fmt.Sprint(n)))
	follower.take(t, first)
	first.Acknowledge("follower", follower.Edition().Vector(), follower.Edition().Vector())
	return len(first.AppendUpdate(nil, &before[0])) + len(follower.AppendUpdate(nil, &before[1]))
}

func TestAnEditCostsTheSameInALargeFolder(t *testing.T) {
	var allocations [2]float64
	for i, files := range []int{100, 20_000} {
		first, follower := siteOf(t, files)
		n := 0
		allocations[i] = testing.AllocsPerRun(50, func() {
			n++
			if written := editAndShare(t, first, follower, n); written > 300 {
				t.Fatalf("it writes %d bytes", written)
			}
		})
	}
	if allocations[1] > 2*allocations[0] {
		t.Errorf("it takes %v allocations", allocations)
	}
}

func BenchmarkEdit(b *testing.B) {
	for _, files := range []int{400, 400_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			first, follower := siteOf(b, files)
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				editAndShare(b, first, follower, n)
			}
		})
	}
}

func BenchmarkOpen400000(b *testing.B) {
	first, _ := siteOf(b, 400_000)
	data := []byte(whole(first))
	b.ReportAllocs()
	for b.Loop() {
		if err := new(Holder).Update(data); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(data)), "stored-bytes")
}

func TestEditsOfARunOutOfTouchAreServedUnlessTheDirectoryIsACopy(t *testing.T) {
	for _, copied := range []bool{false, true} {
		h := firstHolder(1)
		h.put("a", text("one"))
		*h = reloaded(disk{Holder: *h}).Holder
		if copied {
			h.PutBack()
		}
		h.Begin(Run{2})
		h.See(Signpost{Version: 1, ID: SignpostID{1}})
		if _, served := h.Answer(Path{Name: "a"}); served == copied {
			t.Errorf("it is a copy: %v, and serves the file: %v", copied, served)
		}
	}
}

// No invariant of the model needs this, since a doubt would also be safe.
func TestAfterAnOldDiskReadersGetTheLaterVersion(t *testing.T) {
	h := firstHolder(1)
	h.put("a", text("one"))
	old := *h
	h.put("a", text("two"))
	old.Begin(Run{2})
	old.take(t, h)
	old.put("a", text("one"))
	if got, _ := old.Answer(Path{Name: "a"}); got != text("two") || !slices.Equal(slices.Collect(old.Unsettled(0)), []string{"a"}) {
		t.Errorf("readers get %v, and %v are unsettled", got, slices.Collect(old.Unsettled(0)))
	}
}

func TestANewFileOfAHolderThatIsBehindOutlastsAnOlderRival(t *testing.T) {
	h, rival := firstHolder(1), firstHolder(2)
	rival.put("a", text("older"))
	h.See(Signpost{Version: 1, ID: SignpostID{1}})
	h.put("a", text("new"))
	h.take(t, rival)
	h.put("a", text("new"))
	if got, _ := h.Answer(Path{Name: "a"}); got != text("new") {
		t.Errorf("readers get %v", got)
	}
}

func TestAFirstFollowerLearnsNoNameThatIsGone(t *testing.T) {
	h, follower := firstHolder(1), &Holder{}
	h.put("kept", text("one"))
	h.put("letter", text("private"))
	h.put("letter", Content{})
	h.Scan(Scan{Folder: 1, Found: []Found{{Name: "taxes", Content: text("private")}}})
	before, loaded := *h, reloaded(disk{Holder: *h}).Holder
	h.Conceal(func(f Folder) bool { return f == 0 })
	follower.take(t, h)
	if got := whole(follower); !strings.Contains(got, "kept") || strings.Contains(got, "letter") || strings.Contains(got, "taxes") || follower.Edition().Digest() != h.Edition().Digest() {
		t.Errorf("the follower has %q", got)
	}
	if err := loaded.Update(h.AppendUpdate(nil, &before)); err != nil || whole(&loaded) != whole(h) {
		t.Fatalf("it is stored otherwise: %v", err)
	}
	forgotten := before
	forgotten.Begin(Run{3})
	forgotten.put("letter", text("from a time that the disk has lost"))
	h.take(t, &forgotten)
	h.put("letter", Content{})
	if _, served := h.Answer(Path{Name: "letter"}); served {
		t.Error("a merge brings the letter back")
	}
	loaded.Begin(Run{2})
	loaded.Scan(Scan{Found: []Found{{Name: "kept", Content: text("one")}, {Name: "letter", Content: text("private")}}, Replaced: true})
	loaded = reloaded(disk{Holder: loaded}).Holder
	if _, served := loaded.Edition().At(Path{Name: "letter"}).Sure(); served {
		t.Error("a restore brings the letter back")
	}
}

// It would shut out the followers that have the later files, and serve none itself.
func TestAnOldDiskWithNoNewFilePostsNothing(t *testing.T) {
	h := firstHolder(1)
	h.See(Signpost{})
	h.put("a", text("one"))
	h.Begin(Run{2})
	h.See(Signpost{Version: 1, ID: SignpostID{1}})
	h.put("a", Content{})
	if _, ok := h.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{2} }); ok {
		t.Error("it posts")
	}
}
