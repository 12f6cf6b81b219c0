package control

import (
	"context"
	"io"
	"testing"

	"lanternwick.org/wick/internal/network"
)

// overSite is a stream that is over with nothing written to it. It gives its receipt when it is let.
type overSite struct {
	Stream
	asked, let chan struct{}
}

func (overSite) WantReceipt()      {}
func (overSite) WhenOver(f func()) { f() }

func (s overSite) Receipt(context.Context) error {
	close(s.asked)
	<-s.let
	return nil
}

type oneSite struct {
	Router
	site Stream
}

func (r oneSite) Open(context.Context, string, uint16) (Stream, error) { return r.site, nil }

func TestAReceiptDoesNotCoverWhatTheRouterNeverRead(t *testing.T) {
	for _, late := range []string{"", "upload"} {
		near, far := connPair(t)
		_ = far.Close()
		dir, site := t.TempDir(), overSite{near, make(chan struct{}), make(chan struct{})}
		socket, err := ListenSocket(network.Machine, dir)
		if err != nil {
			t.Fatal(err)
		}
		go Serve(t.Context(), socket, oneSite{site: site})
		stream, receipt, err := NewClient(dir).OpenWithReceipt(t.Context(), "site", 7)
		if err != nil {
			t.Fatal(err)
		}
		<-site.asked
		_, readErr := io.ReadAll(stream)
		if _, err := io.WriteString(stream, late); err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		close(site.let)
		if err := receipt(); (err == nil) != (late == "") {
			t.Errorf("%q was written too late, and the receipt is %v", late, err)
		}
		stream.Abort()
	}
}
