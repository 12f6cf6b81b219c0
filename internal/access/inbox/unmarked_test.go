package inbox

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWhatWasCollectedJustBeforeALossNeverPassesForNew(t *testing.T) {
	spool := spoolWith(t, parcel{"old", "1"})
	unheard := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			spool.ForCollector().ServeHTTP(w, r)
		}
	})
	lost, _ := newFolder(t)
	_, err := new(Collector).Collect(t.Context(), dialTo(unheard), lost, terms, false)
	check(t, err)
	expectFiles(t, lost, "old=1")

	recovered, _ := newFolder(t)
	result, err := new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), recovered, terms, false)
	if check(t, err); result.Collected != 1 {
		t.Fatalf("%d deliveries have come back", result.Collected)
	}
	expectFiles(t, recovered, PerhapsEarlier+"old=1")
}

// brokenOff has a spool give out a delivery, of which the folder gets nothing.
func brokenOff(t *testing.T, spool *Spool, into *Folder) {
	breaking := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			spool.ForCollector().ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		spool.ForCollector().ServeHTTP(w, r)
	})
	if got, _ := new(Collector).Collect(t.Context(), dialTo(breaking), into, terms, false); len(got.Remaining) != 1 {
		t.Fatalf("%+v", got)
	}
}

func TestADeliveryThatBrokeOffIsNewToTheFolderThatAskedForIt(t *testing.T) {
	spool := spoolWith(t, parcel{"a", "1"})
	f, _ := newFolder(t)
	brokenOff(t, spool, f)
	_, err := new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), NewFolder(Machine, f.counted, f.memory), terms, false)
	check(t, err)
	expectFiles(t, f, "a=1")
}

func TestADoubtGoesWithADeliveryThroughOtherFollowers(t *testing.T) {
	retired, other := spoolWith(t, parcel{"a", "1"}), spoolWith(t)
	lost, _ := newFolder(t)
	brokenOff(t, retired, lost)
	recovered, h := newFolder(t)
	_, _, err := forwardAll(t, retired, spoolHandler(other), keeper)
	check(t, err)
	_, _, err = forwardAll(t, other, h, keeper)
	check(t, err)
	expectFiles(t, recovered, PerhapsEarlier+"a=1")
}

func TestWhatHasOnlyGoneToAnotherFollowerIsNotCalledReceived(t *testing.T) {
	rejoined := spoolWith(t, parcel{"a", "1"})
	_, _, err := forwardAll(t, rejoined, spoolHandler(spoolWith(t)), keeper)
	check(t, err)
	f, _ := newFolder(t)
	_, err = new(Collector).Collect(t.Context(), dialTo(rejoined.ForCollector()), f, terms, false)
	check(t, err)
	expectFiles(t, f, PerhapsEarlier+"a=1")
}

func TestADeliveryThatBrokeOffIsNewWhenItIsSentOn(t *testing.T) {
	spool := spoolWith(t, parcel{"a", "1"})
	f, h := newFolder(t)
	brokenOff(t, spool, f)
	_, _, err := forwardAll(t, spool, h, keeper)
	check(t, err)
	expectFiles(t, f, "a=1")
}
