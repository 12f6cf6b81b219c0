package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/tun"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/mesh"
)

// A chore is one request: a GET of so many bytes, or a POST of them.
type chore struct {
	name     string
	down, up int
}

// drawChores gives each run its own sizes: pages of 10 to 120 KiB, and a form of up to 1 KiB.
func drawChores() []chore {
	page := 10<<10 + mathrand.N(110<<10)
	return []chore{{"first page", page, 0}, {"later page", page, 0}, {"form", 0, 1 + mathrand.N(1<<10)}, {"file", 5 << 20, 0}, {"upload", 0, 5 << 20}}
}

// choresPage does them in a browser, whose first page it is. Each waits until the benchmark lets it begin.
const choresPage = `<!doctype html><link rel=icon href="data:,"><script type=module>
	for (let took = performance.now(); ; ) {
		const [down, up] = await (await fetch("/next?" + took / 1000)).json(), began = performance.now()
		await (await fetch("/" + down, {cache: "no-store", ...up && {method: "POST", body: new Uint8Array(up)}})).arrayBuffer()
		took = performance.now() - began
	}</script>`

// BenchmarkWaysIn does the same chores by each way into the mesh, each on a new connection. It gives their times in round trips, and the
// bytes on the reader's links for each byte of the body. Each way has a secret link of its own, so that it begins its own visit.
func BenchmarkWaysIn(b *testing.B) {
	w, owner, reader := newShapedRing(b)
	chores := drawChores()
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
	host, err := owner.Host(w.ctx, "shop", server.Listener.Addr())
	w.check(err)
	links := map[string]string{}
	for i, name := range []string{"HTTP proxy", "SOCKS5", "forward", "mesh.Open", "mesh.Dial", "tun", "chromium", "firefox", "a first form"} {
		link, err := url.Parse(launch.LastLine(w.run(owner, "link", "add", "shop", fmt.Sprint("reader", i))))
		w.check(err)
		links[name] = cmp.Or(link.Host, link.Path)
	}
	time.Sleep(40 * time.Second) // until the holder takes early data
	trip := w.openTrip(reader, "http://"+host+"/0")
	fmt.Printf("a round trip: %.2f s; a page: %d bytes\n", trip.Seconds(), chores[0].down)
	report := func(c chore, do func() time.Duration) {
		before := w.bytesOf(reader)
		trips := do().Seconds() / trip.Seconds()
		time.Sleep(time.Second / 2)
		if fmt.Printf("; %s: %.2f", c.name, trips); c.down+c.up > 1<<10 {
			fmt.Printf(" (%.2f)", float64(w.bytesOf(reader)-before)/float64(c.down+c.up))
		}
	}

	for _, way := range w.waysIn(reader, links) {
		fmt.Print(way.name)
		for _, c := range chores {
			report(c, func() time.Duration { return w.do(way.client, links[way.name], c, content) })
		}
		fmt.Println()
	}
	fmt.Print("SOCKS5, with no page before it")
	report(chores[2], func() time.Duration {
		return w.do(reader.Browser("socks5h"), links["a first form"], chores[2], content)
	})
	fmt.Println()
	for _, name := range []string{"chromium", "firefox"} {
		fmt.Print(name)
		stop := w.browse(reader, name, links[name])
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
			time.Sleep(30 * time.Second) // until it has slot keys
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
func (w *world) waysIn(reader *localmesh.Router, links map[string]string) []wayIn {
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
		{"HTTP proxy", reader.Browser("http")}, {"SOCKS5", reader.Browser("socks5h")}, {"forward", to(w.forward(reader, links["forward"], "80"))},
		{"mesh.Open", by(router.Open)}, {"mesh.Dial", by(router.Dial)},
	}
	if os.Geteuid() != 0 {
		return ways
	}
	w.run(reader, "nickname", "add", "the-shop", links["tun"])
	links["tun"] = "the-shop.wick" // a link is too long to be looked up
	device := reader.Command(w.ctx, "tun")
	w.check(device.Start())
	w.Cleanup(func() { _ = device.Wait() }) // the benchmark's end has stopped it
	time.Sleep(2 * time.Second)
	dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return reader.DialLocal(ctx, network, net.JoinHostPort(tun.Resolver.String(), "53"))
	}}}
	return append(ways, wayIn{"tun", by(dialer.DialContext)})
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
