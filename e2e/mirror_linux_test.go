package e2e

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/lab/workload"
)

var (
	pathMbit  = flag.Int("mbit", 50, "the rate of the reader's link in BenchmarkMirror")
	pathLinks = flag.Int("links", 5, "the number of links between the reader and the site in BenchmarkMirror")
	// With legs, a path through so few routers often doubles back, and so has another length and rate in each run.
	pathLegs  = flag.String("legs", "0", "the site's legs in BenchmarkMirror")
	pathDelay = flag.Duration("delay", 500*time.Millisecond, "the delay of those links together, each way")
)

// newChain makes a row of routers. The last link is the narrow one, and the others are four times as wide.
func newChain(b *testing.B) *world {
	w := newWorld(b, *pathLinks+1, nil)
	w.ctx = b.Context()
	for i := range *pathLinks {
		d := workload.Direction{DelayUS: int(pathDelay.Microseconds()) / *pathLinks, RateKbit: *pathMbit * 4000}
		if i == *pathLinks-1 {
			d.RateKbit /= 4
		}
		w.befriendOver(d, i, w.mesh[i], w.mesh[i+1])
	}
	w.check(w.mesh.AwaitFriends(w.ctx))
	return w
}

// BenchmarkMirror times the whole command, and gives the files' bytes as a share of what the narrow link
// could have carried meanwhile, headers and all. Run it with -benchtime 1x.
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
			link := w.run(owner, "publish", site, "--legs", *pathLegs)
			time.Sleep(10 * time.Second) // for the routes to settle
			trip, err := reader.Ping(w.ctx, link[len("http://"):len(link)-1])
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
			// Near 2, the hidden path has crossed the narrow link twice, and so has half its rate.
			b.ReportMetric(float64(status.Counters.ReceivedBytes)/float64(int64(b.N)*c.files*c.size), "in/byte")
			b.ReportMetric(trip.Seconds(), "s/ping")
			b.ReportMetric(float64(int64(b.N)*c.files*c.size)*8/b.Elapsed().Seconds()/float64(*pathMbit)/1e4, "%path")
		})
	}
}
