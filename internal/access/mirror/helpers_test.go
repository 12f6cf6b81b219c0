//go:build unix

package mirror

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
)

// narrow gives an origin a line on which each part takes a time.
func (o *origin) narrow(each time.Duration) *origin {
	line := make(chan struct{}, 1)
	o.answer("", func(http.ResponseWriter, *http.Request) bool {
		line <- struct{}{}
		time.Sleep(each)
		<-line
		return false
	})
	return o
}

func TestAnotherHolderHelpsAsMuchAsItCan(t *testing.T) {
	long.Test(t)
	const parts = 40
	film := noise(1, parts*partSize)
	for name, c := range map[string]struct {
		prepare func(*stage, *origin)
		most    time.Duration
	}{
		"is as quick":  {func(_ *stage, o *origin) { o.narrow(time.Second) }, parts * time.Second * 10 / 16},
		"is slow":      {func(_ *stage, o *origin) { o.narrow(10 * time.Second) }, (parts + 10) * time.Second},
		"has nothing":  {func(_ *stage, o *origin) { o.contents.Clear() }, (parts + 1) * time.Second},
		"falls silent": {func(s *stage, o *origin) { o.answer("", s.silence) }, (parts + 1) * time.Second},
		"lies": {func(_ *stage, o *origin) {
			o.answer("", func(w http.ResponseWriter, _ *http.Request) bool { _, _ = w.Write(make([]byte, partSize)); return true })
		}, 2 * parts * time.Second},
	} {
		onStage(t, func(s *stage) {
			f, second := s.follower(""), s.origin("second")
			second.keep(film)
			c.prepare(s, second)
			f.Sources([]Source{s.first.narrow(time.Second).Source, second.Source})
			s.putNow(files{"film": film})
			time.Sleep(c.most)
			synctest.Wait()
			if read(s, f.Folder)["film"] != film {
				s.Errorf("the other %s, and after %v the copy is at %+v", name, c.most, f.Progress())
			}
		})
	}
}

// bundles has an origin answer them. It leaves some files out, spoils some, and breaks off once.
func (o *origin) bundles() {
	var files atomic.Int64
	o.answer(filelist.BundlePath, func(w http.ResponseWriter, r *http.Request) bool {
		wanted, _ := filelist.ParseBundle(r.URL.RawQuery)
		for _, e := range wanted {
			text, _ := o.contents.Load(e.Sum.String())
			switch n := files.Add(1); {
			case n == 1000:
				panic(http.ErrAbortHandler)
			case n%301 == 0:
				fmt.Fprint(w, "-")
			case n%302 == 0:
				fmt.Fprint(w, "+", strings.Repeat("?", int(e.Size)))
			default:
				fmt.Fprint(w, "+", text)
			}
		}
		return true
	})
}

func TestAFirstCopyOfManyFilesComesInBundles(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		site := files{}
		for i := range atOnce + 500 {
			site[fmt.Sprint(i%40, "/a,b;c ", i)] = fmt.Sprint(i)
		}
		s.first.bundles()
		s.put(site)
		f := s.follower("")
		time.Sleep(time.Second)
		f.expect(site)
		if asked, p := s.first.requests.Load(), f.Progress(); asked > int64(len(site)/8) || f.Status().Lacking > 0 || p.Files != len(site) || p.AllBytes != p.Bytes {
			s.Errorf("after %d requests it is %+v, at %+v", asked, f.Status(), p)
		}
	})
}

type slowToClose struct{ net.Conn }

func (c slowToClose) Close() error {
	time.AfterFunc(time.Second/2, func() { c.Conn.Close() })
	return nil
}

func TestAHelperFinishesWhatALostHolderHasBegun(t *testing.T) {
	onStage(t, func(s *stage) {
		f, second, film := s.follower(""), s.origin("second"), noise(1, 20*partSize)
		second.keep(film)
		dial := second.Dial
		second.Dial = func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx)
			return slowToClose{conn}, err
		}
		f.Sources([]Source{s.first.Source, second.narrow(5 * time.Second).Source})
		s.first.narrow(100 * time.Millisecond)
		s.putNow(files{"film": film})
		time.Sleep(3 * time.Second) // only the helper's parts are still to come
		f.Sources([]Source{second.Source})
		time.Sleep(time.Minute)
		f.expect(files{"film": film})
	})
}

func TestBytesThatAreInsertedOrRemovedCostOnlyTheirPiece(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		f, film := s.follower(""), noise(1, 12*partSize+9)
		s.put(files{"film": film})
		for _, next := range []string{film[:3*partSize+5] + "!" + film[3*partSize+5:], film, film[2*partSize+7:]} {
			before := f.Progress().Received
			s.put(files{"film": next})
			f.expect(files{"film": next})
			if got := f.Progress().Received - before; got > partSize {
				s.Errorf("%d bytes were sent for a change of %d", got, len(next)-len(film))
			}
		}
	})
}
