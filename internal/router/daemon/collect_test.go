package daemon

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
)

// slowStore takes a second to find that it has no room.
type slowStore struct{ inbox.Store }

func (slowStore) Check() error {
	time.Sleep(time.Second)
	return inbox.ErrFull
}

func TestAMovedInboxWaitsForWhatItsOldFolderIsStoring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := &service{receiver: &receiver{Handler: inbox.Handler{Store: slowStore{}}}}
		old.published, old.withdraw = context.WithCancel(t.Context())
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			old.receive(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
		}()
		synctest.Wait()
		old.withdraw()
		next := &service{published: t.Context()}
		next.Inbox.Folder = "missing"
		new(Daemon).succeed(next, old)
		select {
		case <-answered:
		default:
			t.Error("the receipts were copied amid a request")
			<-answered
		}
	})
}
