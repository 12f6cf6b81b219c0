package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/lab/workload"
)

var (
	pathMbit  = flag.Int("mbit", 50, "the rate of the reader's link in BenchmarkMirror")
	pathLinks = flag.Int("links", 5, "the number of links between the reader and the site in BenchmarkMirror")
	pathLegs  = flag.String("legs", "", "the site's legs in BenchmarkMirror, if not the default")
	pathTrip  = flag.Duration("trip", time.Second, "the round trip of a connection in BenchmarkMirror")
)

// newChain makes a row of routers. The last link is the narrow one, and the others are four times as wide.
func newChain(b *testing.B) *world {
	w := newWorld(b, *pathLinks+1, nil)
	w.ctx = b.Context()
	w.addedDelay.Store(int64(*pathTrip) / int64(2**pathLinks))
	for i := range *pathLinks {
		d := workload.Direction{RateKbit: *pathMbit * 4000}
		if i == *pathLinks-1 {
			d.RateKbit /= 4
		}
		w.befriendOver(d, i, w.mesh[i], w.mesh[i+1])
	}
	w.check(w.mesh.AwaitFriends(w.ctx))
	return w
}

// roundTrip returns the least time that an open connection takes over a short answer.
func (w *world) roundTrip(reader *localmesh.Router, link string) time.Duration {
	conn, err := reader.Dial(w.ctx, "tcp", hostIn(link), 80)
	w.check(err)
	defer conn.Close()
	least, replies := patience, bufio.NewReader(conn)
	for range 3 {
		began := time.Now()
		_, err := io.WriteString(conn, "HEAD /none HTTP/1.1\r\nHost: wick\r\n\r\n")
		w.check(err)
		reply, err := http.ReadResponse(replies, &http.Request{Method: http.MethodHead})
		w.check(err)
		reply.Body.Close()
		least = min(least, time.Since(began))
	}
	return least
}

// fitTrip shortens the links until a connection has the wanted round trip. In so few routers a hidden
// path doubles back, by as much as the draw of guard and entry has it.
func (w *world) fitTrip(reader *localmesh.Router, link string) time.Duration {
	for {
		trip := w.roundTrip(reader, link)
		if trip < *pathTrip*104/100 {
			return trip
		}
		w.addedDelay.Store(w.addedDelay.Load() * int64(*pathTrip/time.Millisecond) / int64(trip/time.Millisecond))
	}
}

// BenchmarkMirror times the whole command, and gives the files' bytes as a share of what the path could have carried
// meanwhile, headers and all. That is the narrow link's rate, divided by how often the path crosses it towards the reader.
// Run it with -benchtime 1x.
func BenchmarkMirror(b *testing.B) {
	for _, c := range []struct{ files, size int64 }{{1, 1e9}, {10_000, 50e3}, {10_000, 20e3}, {10_000, 4e3}} {
		b.Run(fmt.Sprintf("%dx%dkB", c.files, c.size/1000), func(b *testing.B) {
			w := newChain(b)
			owner, reader, site := w.mesh[0], w.mesh[*pathLinks], b.TempDir()
			random := rand.NewChaCha8([32]byte{})
			for i := range c.files {
				name := filepath.Join(site, fmt.Sprintf("box %d/letter %d.bin", i/100, i))
				w.check(os.MkdirAll(filepath.Dir(name), 0o700))
				file, err := os.Create(name)
				w.check(err)
				_, err = io.CopyN(file, random, c.size)
				w.check(err)
				w.check(file.Close())
			}
			publish := []string{"publish", site}
			if *pathLegs != "" {
				publish = append(publish, "--legs", *pathLegs)
			}
			link := w.run(owner, publish...)
			time.Sleep(10 * time.Second) // for the routes to settle
			trip := w.fitTrip(reader, link)
			hello, err := reader.Ping(w.ctx, hostIn(link))
			w.check(err)
			for b.Loop() {
				copied := b.TempDir()
				command := reader.Command(w.ctx, "mirror", link, copied)
				out, err := command.CombinedOutput()
				if b.Logf("%s", out); err != nil {
					b.Fatal(err)
				}
				b.StopTimer()
				_, err = launch.Output(launch.Command(w.ctx, "diff", "-rq", "-x", ".wick-mirror", site, copied))
				w.check(err)
				b.StartTimer()
			}
			status, err := reader.Status(w.ctx)
			w.check(err)
			copied := float64(int64(b.N) * c.files * c.size)
			in := float64(status.Counters.ReceivedBytes) / copied
			// Each crossing towards the reader but the last is followed by one away from it, which no repeated byte causes.
			crossings := 1 + math.Round(float64(status.Counters.SentBytes)/copied)
			b.ReportMetric(in, "in/byte")
			var largest float64
			for _, r := range w.mesh {
				largest = max(largest, w.peakMiB(r))
			}
			b.ReportMetric(largest, "MiB")
			b.ReportMetric(crossings, "crossings")
			b.ReportMetric(trip.Seconds(), "s/trip")
			b.ReportMetric(hello.Seconds(), "s/hello")
			b.ReportMetric(copied*8*crossings/b.Elapsed().Seconds()/float64(*pathMbit)/1e4, "%path")
		})
	}
}
