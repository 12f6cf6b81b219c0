package inbox

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

var keeper = Keeper{theClaim, claim.ServingKey{2}}

func spoolWith(t *testing.T, parcels ...parcel) *Spool {
	spool := NewSpool(Machine, t.TempDir())
	check(t, spool.Check())
	for _, p := range parcels {
		check(t, p.send(spoolHandler(spool)))
	}
	return spool
}

func forwardAll(t *testing.T, spool *Spool, to http.Handler, as Keeper) (stored, left int, failure error) {
	waiting, err := spool.Uncollected()
	check(t, err)
	stored, failure = spool.Forward(t.Context(), dialTo(to), as, waiting)
	counted := spool.Waiting()
	if waiting, err = spool.Uncollected(); err != nil || counted != len(waiting) {
		t.Fatalf("it counts %d, and has %d: %v", counted, len(waiting), err)
	}
	return stored, len(waiting), failure
}

func TestAForwardedDeliveryCountsAsCollectedOnlyOnceAnotherRouterHasIt(t *testing.T) {
	f, h := newFolder(t)
	spool := spoolWith(t, parcel{"a", "one"}, parcel{"b", "two"})
	check(t, parcel{"a", "one"}.send(h))
	for _, other := range []http.Handler{spoolHandler(spool), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})} {
		if n, left, err := forwardAll(t, spool, other, keeper); n != 0 || left != 2 || err == nil {
			t.Fatalf("%T has taken %d: %v", other, n, err)
		}
	}
	if n, left, err := forwardAll(t, spool, h, keeper); n != 2 || left != 0 || err != nil {
		t.Errorf("the inbox has taken %d, and %d remain: %v", n, left, err)
	}
	expectFiles(t, f, "a=one", "b=two")
}

func TestOnlyAnInboxsOwnRouterPassesALoweredLimit(t *testing.T) {
	f, h := newFolder(t)
	h.Terms.Largest = 1
	long := strings.Repeat("x", 1000)
	spool := spoolWith(t, parcel{"a", long})
	forged := theClaim
	forged[len(forged)-1]++
	for what, as := range map[string]Keeper{
		"another key":    {theClaim, claim.ServingKey{3}},
		"another block":  {claim.BlockKey{9}.Sign(claim.Network{}, 1, keeper.Key), keeper.Key},
		"a forged claim": {forged, keeper.Key},
	} {
		_, _, err := forwardAll(t, spool, h, as)
		expect(t, what, err, ErrTooLarge)
	}
	_, _, err := forwardAll(t, spool, h, keeper)
	check(t, err)
	expectFiles(t, f, "a="+long)
}

func TestWhatWasCollectedBeforeNeverPassesForNewOnAnotherComputer(t *testing.T) {
	spool := spoolWith(t, parcel{"old", "1"})
	lost, _ := newFolder(t)
	_, err := new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), lost, terms, false)
	check(t, err)
	check(t, parcel{"new", "2"}.send(spoolHandler(spool)))
	recovered, _ := newFolder(t)
	_, err = new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), recovered, terms, false)
	check(t, err)
	for _, name := range []string{"new", filepath.Join(EarlierPlace, "old")} {
		if there, _ := disk.Exists(filepath.Join(recovered.counted, name)); !there {
			t.Errorf("%s is not there", name)
		}
	}
}

func TestALastCollectionOutlastsBrokenConnections(t *testing.T) {
	f, _ := newFolder(t)
	spool := spoolWith(t, parcel{"a", "one"})
	var requests atomic.Int64
	breaking := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		spool.ForCollector().ServeHTTP(w, r)
	})
	if got, err := new(Collector).CollectLast(t.Context(), dialTo(breaking), f, terms); got.Collected != 1 || err != nil {
		t.Errorf("%+v, %v", got, err)
	}
}

func FuzzKeeperHeader(f *testing.F) {
	sound := keeper.vouchFor(ID{1}).Get(keeperHeader)
	f.Add(sound)
	f.Add(sound[:len(sound)-2])
	f.Fuzz(func(t *testing.T, text string) {
		r := &http.Request{Header: http.Header{keeperHeader: {text}}}
		if terms.wasKept(r, ID{1}) != strings.EqualFold(text, sound) || terms.wasKept(r, ID(home.Key{2})) {
			t.Errorf("%q is misjudged", text)
		}
	})
}
