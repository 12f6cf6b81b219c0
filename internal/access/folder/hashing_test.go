package folder

import (
	"testing"
	"time"
)

func TestOnlyAReaderWithACopyWaitsForAHashThatIsFarOff(t *testing.T) {
	h := &Handler{Path: t.TempDir()}
	h.hashing.jobs = map[string]*hashJob{"endless": {}} // so that the film's turn never comes
	job := h.hashLater("film")
	if !job.dueBy(hashWait).After(job.queued) {
		t.Error("the first reader does not wait")
	}
	job.queued = job.queued.Add(-time.Hour)
	if again := h.hashLater("film"); time.Until(again.dueBy(hashWait)) > 0 || time.Until(again.dueBy(hashWaitToCompare)) <= 0 {
		t.Errorf("an hour later, readers wait for %v and %v", time.Until(again.dueBy(hashWait)), time.Until(again.dueBy(hashWaitToCompare)))
	}
}
