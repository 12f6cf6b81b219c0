//go:build unix

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	labsite "lanternwick.org/wick/lab/site"
	"lanternwick.org/wick/lab/workload"
)

// BenchmarkReading has real browsers turn the pages of a published folder. Each has 25 kB of prose, a style and a logo.
// The time is the browser's own, from the click to the load event, in round trips of a connection that is already open.
func BenchmarkReading(b *testing.B) {
	steps := []struct {
		name           string
		wait, pictures int // the seconds before it, and its own of 20 KiB
	}{{"the front page, with 12 pictures", 3, 12}, {"later text", 3, 0}, {"later, with 12 pictures", 3, 12}, {"later text", 3, 0}}
	w, owner, reader := newShapedRing(b)
	folder := b.TempDir()
	write := func(name string, content []byte) { w.check(os.WriteFile(filepath.Join(folder, name), content, 0o600)) }
	prose, err := io.ReadAll(io.LimitReader(labsite.Body(workload.Fetch{Text: true}), 25_000))
	w.check(err)
	write("style.css", []byte("body { max-width: 40em }"))
	write("logo.png", noisePicture(4))
	// The browser starts at another site, so that the folder is not the one that counts as secure. The times come back there.
	loaded, first := make(chan string, 1), ""
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/times" {
			loaded <- r.URL.RawQuery
		} else {
			fmt.Fprintf(out, `<!doctype html><script>setTimeout(() => location = "%s", %d000)</script>`, first, steps[0].wait)
		}
	}))
	defer server.Close()
	start, err := owner.Host(w.ctx, "start", server.Listener.Addr())
	w.check(err)
	for i, step := range steps {
		next, wait := "http://"+start+"/times?", 0
		if i+1 < len(steps) {
			next, wait = fmt.Sprintf("%d.html#", i+1), steps[i+1].wait
		}
		page := fmt.Appendf(nil, `<!doctype html><meta charset=utf-8><link rel=icon href="data:,"><script>onload = () => {
			const times = location.hash.slice(1) + ([...document.images].every(i => i.naturalWidth) ? (performance.now() / 1000).toFixed(2) : "failed") + ","
			setTimeout(() => location = %q + times, %d * 1000) }</script><link rel=stylesheet href=style.css><img src=logo.png>`, next, wait)
		for j := range step.pictures {
			write(fmt.Sprintf("%d-%d.png", i, j), append(noisePicture(20), byte(i), byte(j))) // so that no two have one tag
			page = fmt.Appendf(page, `<p><img src=%d-%d.png width=600 height=400>`, i, j)
		}
		write(strings.Replace(fmt.Sprintf("%d.html", i), "0", "index", 1), append(page, prose...))
	}
	link := strings.TrimSuffix(launch.LastLine(w.run(owner, "publish", folder)), "/")
	first = link + "/"
	time.Sleep(40 * time.Second) // until the holder takes early data
	for range 3 {
		for _, name := range []string{"chromium", "firefox"} {
			trip := w.openTrip(reader, link+"/style.css")
			fmt.Printf("a round trip: %.2f s; %s", trip.Seconds(), name)
			stop := w.browse(reader, name, start)
			select {
			case times := <-loaded:
				for i, seconds := range strings.Split(times, ",")[:len(steps)] {
					took, _ := strconv.ParseFloat(seconds, 64) // a failure is told below
					fmt.Printf("; %s: %.2f", steps[i].name, took/trip.Seconds())
				}
				if strings.Contains(times, "failed") {
					b.Errorf("%s has not shown every picture", name)
				}
			case <-time.After(patience):
				b.Errorf("%s never finished", name)
			}
			stop()
			fmt.Println()
		}
	}
}

// openTrip returns the median time of a small request on an open connection.
func (w *world) openTrip(reader *localmesh.Router, address string) time.Duration {
	client := reader.Browser("socks5h")
	client.Transport.(*http.Transport).DisableKeepAlives = false
	defer client.CloseIdleConnections()
	var times []time.Duration
	for range 4 {
		began := time.Now()
		answer, err := client.Head(address)
		w.check(err)
		w.check(answer.Body.Close())
		times = append(times, time.Since(began))
	}
	return slices.Sorted(slices.Values(times[1:]))[1]
}
