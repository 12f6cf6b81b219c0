package metrics

import (
	"context"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
)

type fixedRouter control.Status

func (r fixedRouter) Status(context.Context) (control.Status, error) { return control.Status(r), nil }

var busy = fixedRouter{
	Routes:   25000,
	Counters: control.Counters{SentBytes: 1 << 40},
	Friends:  []control.Friend{{Name: "ada", Up: true, RTTMillis: 25, Address: "192.0.2.1:7465"}, {Name: "b\"e\\n\n"}},
}

func scrape(t *testing.T, router Router, host string) (int, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), listener, router)
	request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/metrics", nil)
	request.Host = host
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text)
}

func TestScrape(t *testing.T) {
	_, text := scrape(t, busy, "")
	for _, line := range []string{
		`wick_build_info{version="` + control.Release + `"} 1`,
		"wick_routes 25000", "# TYPE wick_sent_bytes_total counter", "wick_sent_bytes_total 1099511627776",
		`wick_friend_rtt_seconds{friend="ada"} 0.025`, `wick_friend_up{friend="b\"e\\n\n"} 0`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("no %s in\n%s", line, text)
		}
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("Prometheus's own check needs promtool")
	}
	check := exec.Command("promtool", "check", "metrics")
	check.Stdin = strings.NewReader(text)
	if out, err := check.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAnOwnerLooksLikeAnyRouter(t *testing.T) {
	owner := busy
	owner.Blocks = []control.Block{{Name: "poems", Saved: true, Reachable: true}}
	owner.Counters.Accepted, owner.Counters.Dialled = 7, 9
	owner.Counters.DiskMicros, owner.Counters.StarvedMicros = 3, 4
	owner.Efforts = control.Efforts{Hellos: 9, Retries: 2, Stalls: 1, Controls: 1, Probes: 5}
	_, plain := scrape(t, busy, "")
	if _, owners := scrape(t, owner, ""); owners != plain || strings.Contains(plain, "192.0.2.1") {
		t.Errorf("metrics tell too much:\n%s", owners)
	}
}

func TestOtherSitesNamesAreRefused(t *testing.T) {
	for host, want := range map[string]int{"rebound.example:7468": http.StatusMisdirectedRequest, "localhost:7468": http.StatusOK} {
		if code, _ := scrape(t, busy, host); code != want {
			t.Errorf("%s: %d", host, code)
		}
	}
}
