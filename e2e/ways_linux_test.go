package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/mesh"
)

// A chore is one request: a GET of so many bytes, or a POST of them.
type chore struct {
	name     string
	down, up int
}

var chores = []chore{{"first page", 50 << 10, 0}, {"later page", 50 << 10, 0}, {"form", 0, 200}, {"file", 5 << 20, 0}, {"upload", 0, 5 << 20}}

// choresPage does them in a browser, whose first page it is. Each waits until the benchmark lets it begin.
const choresPage = `<!doctype html><link rel=icon href="data:,"><script type=module>
	for (let took = performance.now(); ; ) {
		const [down, up] = await (await fetch("/next?" + took / 1000)).json(), began = performance.now()
		await (await fetch("/" + down, {cache: "no-store", ...up && {method: "POST", body: new Uint8Array(up)}})).arrayBuffer()
		took = performance.now() - began
	}</script>`

// BenchmarkWaysIn does the same chores by each way into the mesh, each on a new connection. It gives their times in round trips, and the
// bytes on the reader's links for each byte of the body. A direct visit over TCP takes two round trips, and about 1.05 bytes.
func BenchmarkWaysIn(b *testing.B) {
	w, owner, reader := newShapedRing(b)
	content, took, next := make([]byte, 5<<20), make(chan time.Duration), make(chan chore)
	_, _ = rand.Read(content)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		size, _ := strconv.Atoi(r.URL.Path[1:])
		switch r.URL.Path {
		case "/":
			fmt.Fprint(out, choresPage, "<!--", strings.Repeat(" ", chores[0].down-len(choresPage)))
		case "/next":
			seconds, _ := time.ParseDuration(r.URL.RawQuery + "s")
			took <- seconds
			c := <-next
			time.Sleep(time.Second) // until the bytes have been counted
			fmt.Fprintf(out, "[%d, %d]", c.down, c.up)
		default:
			http.ServeContent(out, r, "", time.Time{}, bytes.NewReader(content[:size]))
		}
	}))
	defer server.Close()
	host, err := owner.Host(w.ctx, "shop", server.Listener.Addr(), "--public")
	w.check(err)
	time.Sleep(40 * time.Second) // until the holder takes early data
	trip := w.openTrip(reader, "http://"+host+"/0")
	fmt.Printf("a round trip: %.2f s\n", trip.Seconds())
	report := func(c chore, do func() time.Duration) {
		before := w.bytesOf(reader)
		trips := do().Seconds() / trip.Seconds()
		time.Sleep(time.Second / 2)
		if fmt.Printf("; %s: %.2f", c.name, trips); c.down+c.up > 1<<10 {
			fmt.Printf(" (%.2f)", float64(w.bytesOf(reader)-before)/float64(c.down+c.up))
		}
	}

	for _, way := range w.waysIn(reader, host) {
		fmt.Print(way.name)
		for _, c := range chores {
			report(c, func() time.Duration { return w.do(way.client, host, c, content) })
		}
		fmt.Println()
	}
	for _, name := range []string{"chromium", "firefox"} {
		fmt.Print(name)
		stop := w.browse(reader, name, host)
		report(chore{name: chores[0].name}, func() time.Duration { return <-took })
		for _, c := range chores[1:] {
			report(c, func() time.Duration { next <- c; return <-took })
		}
		stop()
		next <- chore{}
		fmt.Println()
	}
	fmt.Print("mirror")
	for _, c := range chores {
		if c.down > 0 {
			folder := b.TempDir()
			w.check(os.WriteFile(folder+"/file.bin", content[:c.down], 0o600))
			link := w.run(owner, "publish", folder, "--as", "copy"+strings.Fields(c.name)[0])
			time.Sleep(10 * time.Second)
			report(c, func() time.Duration {
				began := time.Now()
				w.run(reader, "mirror", link, b.TempDir())
				return time.Since(began)
			})
		}
	}
	fmt.Println()
}

type wayIn struct {
	name   string
	client *http.Client
}

// waysIn has the network interface only for root.
func (w *world) waysIn(reader *localmesh.Router, host string) []wayIn {
	by := func(dial func(context.Context, string, string) (net.Conn, error)) *http.Client {
		return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	}
	to := func(address string) *http.Client {
		return by(func(ctx context.Context, network, _ string) (net.Conn, error) {
			return reader.DialLocal(ctx, network, address)
		})
	}
	router := mesh.Router{Dir: reader.Dir}
	ways := []wayIn{
		{"HTTP proxy", reader.Browser("http")}, {"SOCKS5", reader.Browser("socks5h")}, {"forward", to(w.forward(reader, host, "80"))},
		{"mesh.Open", by(router.Open)}, {"mesh.Dial", by(router.Dial)},
	}
	if os.Geteuid() != 0 {
		return ways
	}
	link, err := claim.ParseLink(host)
	w.check(err)
	tun := reader.Command(w.ctx, "tun")
	w.check(tun.Start())
	w.Cleanup(func() { _ = tun.Wait() }) // the benchmark's end has stopped it
	time.Sleep(2 * time.Second)
	return slices.Concat(ways, []wayIn{{"tun", to(net.JoinHostPort(link.Block.IP().String(), "80"))}})
}

func (w *world) do(client *http.Client, host string, c chore, content []byte) time.Duration {
	method := map[bool]string{false: http.MethodGet, true: http.MethodPost}[c.up > 0]
	request, err := http.NewRequestWithContext(w.ctx, method, fmt.Sprintf("http://%s/%d", host, c.down), bytes.NewReader(content[:c.up]))
	w.check(err)
	began := time.Now()
	answer, err := client.Do(request)
	w.check(err)
	defer answer.Body.Close()
	if got, err := io.ReadAll(answer.Body); err != nil || !bytes.Equal(got, content[:c.down]) {
		w.Errorf("%s: %d bytes came, and %v", c.name, len(got), err)
	}
	return time.Since(began)
}

// bytesOf returns all that a router has sent and received.
func (w *world) bytesOf(r *localmesh.Router) uint64 {
	counters := w.status(r).Counters
	return counters.SentBytes + counters.ReceivedBytes
}
