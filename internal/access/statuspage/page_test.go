package statuspage

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/browsertest"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

var screenshot = flag.String("screenshot", "", "keep a picture of the page in this file")

const hostile = `<img src=x id="injected">`

var ownHost = claim.Address{1, 2, 3}.Host()

// serve starts a page that has watched a router for three hours.
func serve(t *testing.T) *Page {
	random := rand.New(rand.NewPCG(1, 2))
	status := control.Status{
		Network: "lanternwick", Proxy: "127.0.0.1:7466", UptimeSeconds: 300000, Claims: 24871,
		Volume:  control.Volume{UsedBytes: 123e9, CapBytes: 500e9},
		Friends: []control.Friend{{Name: "ada", Up: true, RTTMillis: 23, SinceSeconds: 9000}, {Name: hostile, SinceSeconds: 400}},
		Blocks:  []control.Block{{Name: "poems", Host: ownHost, Saved: true, Reachable: true}, {Name: hostile, Host: claim.Address{9}.Host()}},
	}
	var mu sync.Mutex
	state := &home.State{Nicknames: []home.Nickname{{Name: "library", Host: claim.Link{Block: claim.Address{7, 99, 4, 200, 31}, Secret: claim.Secret{77, 5, 140}}.Host()}}}
	page, err := Listen(0, func(context.Context) doctor.Report {
		mu.Lock()
		defer mu.Unlock()
		ada := &status.Friends[0]
		ada.SentBytes += uint64(random.ExpFloat64() * 2e5)
		ada.ReceivedBytes += uint64(4e5 + 3e5*math.Sin(float64(ada.SentBytes)/4e7))
		status.Counters.SentBytes, status.Counters.ReceivedBytes = ada.SentBytes, ada.ReceivedBytes
		snapshot := status
		snapshot.Friends = []control.Friend{*ada, status.Friends[1]}
		return doctor.Report{Running: true, Status: snapshot, State: state, Warnings: []doctor.Finding{{Severe: true, Problem: hostile + " does not answer.", Remedy: "Ask them to add your card."}}}
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for ago, now := 3*time.Hour, time.Now(); ago > 0; ago -= sampleEvery {
		page.sample(t.Context(), now.Add(-ago))
	}
	go page.Serve(t.Context())
	return page
}

func TestOnlyTheExactLinkShowsThePage(t *testing.T) {
	page := serve(t)
	origin := "http://" + page.listener.Addr().String()
	for _, c := range []struct {
		method, url, host string
		want              int
	}{
		{http.MethodGet, page.URL(), "", http.StatusOK},
		{http.MethodGet, origin + "/", "", http.StatusNotFound},
		{http.MethodGet, page.URL() + "A", "", http.StatusNotFound},
		{http.MethodGet, page.URL(), "rebound.test", http.StatusNotFound},
		{http.MethodPost, page.URL(), "", http.StatusMethodNotAllowed},
	} {
		request, _ := http.NewRequest(c.method, c.url, nil)
		request.Host = c.host
		reply, err := http.DefaultTransport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if reply.StatusCode != c.want || strings.Contains(string(body), ownHost) != (c.want == http.StatusOK) {
			t.Errorf("%+v: %s", c, reply.Status)
		}
	}
}

func TestAStoppedRouterIsSaidToBeSo(t *testing.T) {
	page := serve(t)
	dir, err := home.Create(filepath.Join(t.TempDir(), "wick"), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	stopped := page.render(doctor.Examine(t.Context(), dir, control.NewClient(dir.Path("")), doctor.Look))
	if !strings.Contains(stopped, "wick run") || strings.Contains(page.render(page.examine(t.Context())), "wick run") {
		t.Error(stopped)
	}
}

func TestSeriesKeepTheirRatesAcrossThinningAndRestarts(t *testing.T) {
	var all traffic
	const samples = 100000
	for i := range samples {
		bytes := 250 * uint64(i%777+1) // 1,000 bit/s, from a router that restarts often
		all.record(time.Time{}.Add(time.Duration(i)*sampleEvery), control.Status{Counters: control.Counters{SentBytes: bytes}})
	}
	for _, s := range []*series{&all.recent, &all.whole} {
		for i := 1; i < len(s.points); i++ {
			if sent, _ := s.rates(i); math.Abs(sent-1000) > 1e-6 || i > maxPoints {
				t.Fatalf("point %d: %v bit/s", i, sent)
			}
		}
	}
	if covered := all.whole.span(); covered < samples*sampleEvery*98/100 {
		t.Errorf("the long plot covers only %v", covered)
	}
}

func TestChromiumShowsThePage(t *testing.T) {
	t.Parallel()
	picture := *screenshot
	if picture == "" {
		picture = filepath.Join(t.TempDir(), "page.png")
	}
	log := filepath.Join(t.TempDir(), "console.log")
	document := browsertest.Load(t, serve(t).URL(), "--screenshot="+picture, "--window-size=1000,1150", "--enable-logging", "--log-file="+log)
	for _, want := range []string{"needs attention", ownHost, "123 GB of 500 GB", "3 hours ago", "&lt;img src=x", "<polyline"} {
		if !strings.Contains(document, want) {
			t.Errorf("no %q in\n%s", want, document)
		}
	}
	if strings.Contains(document, "<img") {
		t.Error("a name became markup")
	}
	// A blocked style sheet or a malformed plot would be reported here.
	if console, err := os.ReadFile(log); err != nil || strings.Contains(string(console), "CONSOLE") {
		t.Errorf("%v\n%s", err, console)
	}
}

// The other site is given the secret link, so that the remaining defences are tested alone.
func TestChromiumKeepsThePageFromOtherSites(t *testing.T) {
	t.Parallel()
	page := serve(t)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><body><script>
			for (const mode of ["cors", "no-cors"])
				fetch(%[1]q, {mode}).then(() => "loaded", () => "blocked").then(how => document.body.append(mode + " was " + how + ";"))
			</script><iframe src=%[1]q></iframe>`, page.URL())
	}))
	defer other.Close()
	log := filepath.Join(t.TempDir(), "console.log")
	document := browsertest.Load(t, strings.Replace(other.URL, "127.0.0.1", "other.test", 1), "--enable-logging", "--log-file="+log)
	if strings.Count(document, "cors was blocked;") != 2 {
		t.Errorf("another site could fetch the page:\n%s", document)
	}
	if console, _ := os.ReadFile(log); !strings.Contains(string(console), "frame-ancestors") {
		t.Errorf("another site could frame the page:\n%s", console)
	}
	rebound := browsertest.Load(t, strings.Replace(page.URL(), "127.0.0.1", "rebound.test", 1))
	if strings.Contains(rebound, ownHost) || !strings.Contains(rebound, "Use the link") {
		t.Errorf("under another site's name:\n%s", rebound)
	}
}
