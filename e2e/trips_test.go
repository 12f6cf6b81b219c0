package e2e

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

// Chromium sends no referrer, so only its gate's word tells a site's own request from one that another site has embedded.
func TestABrowsersLaterPageTakesOneTripOnlyInTheVisitThatItsGateNames(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"page.html": "a page"})
		time.Sleep(time.Minute) // until the holder takes early data
		for i, c := range []struct {
			visit []string
			trips uint64
		}{{[]string{"a"}, 2}, {[]string{"a"}, 1}, {[]string{"b"}, 2}, {[]string{""}, 2}, {[]string{""}, 2}, {nil, 2}, {nil, 2}} {
			request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+host+"/page.html", nil)
			w.check(err)
			request.Header = http.Header{"User-Agent": {"Mozilla/5.0"}, "Cookie": {"a=b"}, control.VisitField: c.visit}
			before := w.status(reader).Efforts.SecondTrips
			answer, err := reader.Browser("http").Do(request)
			w.check(err)
			w.check(answer.Body.Close())
			if trips := 1 + w.status(reader).Efforts.SecondTrips - before; trips != c.trips || answer.StatusCode != http.StatusOK {
				t.Errorf("request %d, of the visit %q, has %d after %d trips", i, c.visit, answer.StatusCode, trips)
			}
		}
	})
}

// TestRealClientsGetAFrontPageInOneTrip asks again if a request has missed its hello, since a busy machine can cause that. No machine is busy here.
func TestEveryRequestThatIsWrittenInTimeGoesWithItsHello(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"index.html": "On lamps"})
		time.Sleep(time.Minute) // until the holder takes early data
		for pause := time.Duration(0); pause < 100*time.Millisecond; pause += 11 * time.Millisecond {
			before := w.status(reader).Efforts
			conn, err := reader.Open(w.ctx, host, 80)
			w.check(err)
			time.Sleep(pause)
			_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: "+host+"\r\nConnection: close\r\n\r\n")
			w.check(err)
			page, err := io.ReadAll(conn)
			w.check(errors.Join(err, conn.Close()))
			after := w.status(reader).Efforts
			inOneTrip := after.Openings == before.Openings+1 && after.SecondTrips == before.SecondTrips
			if !inOneTrip || !strings.Contains(string(page), "On lamps") {
				t.Errorf("a request after %v got %q, and the efforts went from %+v to %+v", pause, page, before, after)
			}
		}
	})
}

func TestADialUnderASecretLinkTakesOneTrip(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"page.html": "a page"})
		time.Sleep(time.Minute) // until the holder takes early data
		dial, ping := time.Hour, time.Hour
		for range 5 {
			began := time.Now()
			conn, err := reader.Dial(w.ctx, "tcp", host, 80)
			w.check(err)
			dial = min(dial, time.Since(began))
			w.check(conn.Close())
			twoTrips, err := reader.Ping(w.ctx, host) // whose pass is always asked for
			w.check(err)
			ping = min(ping, twoTrips)
		}
		if dial > ping*3/4 {
			t.Errorf("a dial takes %v, and a ping %v", dial, ping)
		}
	})
}

func TestAMirrorsFirstListTakesOneTrip(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"page.html": "a page"})
		time.Sleep(time.Minute) // until the holder takes early data
		before := w.status(reader).Efforts.SecondTrips
		if w.run(reader, "mirror", host, t.TempDir()); w.status(reader).Efforts.SecondTrips != before {
			t.Error("it has taken a second trip")
		}
	})
}

func TestAMirrorsAndAFollowersRequestsGoWithTheHandshake(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"page.html": "a page"})
		for _, command := range [][]string{{"mirror", host, t.TempDir()}, {"follow", host}} {
			before := w.status(reader).Efforts.Openings
			if w.run(reader, command...); w.status(reader).Efforts.Openings == before {
				t.Errorf("no handshake of %q has had a request", command[0])
			}
		}
	})
}

// Under a secret link, a form takes three round trips outside a visit, and two within one.
func TestAFormGainsFromItsVisit(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"page.html": "a page"})
		time.Sleep(time.Minute) // until the holder takes early data
		quickest := func(client *http.Client) time.Duration {
			least := time.Hour
			for range 5 {
				began := time.Now()
				answer, err := client.Post("http://"+host+"/", "text/plain", strings.NewReader("a form"))
				w.check(err)
				w.check(answer.Body.Close())
				least = min(least, time.Since(began))
			}
			return least
		}
		if within, outside := quickest(reader.Browser("http")), quickest(reader.Forgetful().Browser("http")); within > outside*85/100 {
			t.Errorf("it takes %v within a visit, and %v outside", within, outside)
		}
	})
}
