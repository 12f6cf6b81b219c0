package inbox

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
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
	var breach error
	if there, _ := exists(filepath.Join(recovered.counted, "old")); there {
		breach = errors.New("it is among the new deliveries")
	}
	knownbug.Expect(t, "last-collected-file-passes-for-new", breach)
}
