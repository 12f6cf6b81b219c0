package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/localmesh"
)

var (
	overloadCore  = flag.Int("overload-core", 0, "the one core that BenchmarkOverload's routers share")
	overloadRates = flag.String("overload-rates", "200,400,600,1400,200", "the pages a second that it offers, in turn")
)

// BenchmarkOverload offers 30 routers on one core more pages than they can carry.
func BenchmarkOverload(b *testing.B) {
	const routers, length = 30, 15 * time.Second
	w := newWorld(b, routers, localmesh.Ring(routers, 1, 5))
	page := bytes.Repeat([]byte("wick "), 10<<10)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write(page) }))
	defer server.Close()
	hosts, failures := make([]string, routers), make([]error, routers)
	var owners sync.WaitGroup
	for i, r := range w.mesh {
		owners.Go(func() { hosts[i], failures[i] = r.Host(w.ctx, "site", server.Listener.Addr()) })
	}
	owners.Wait()
	time.Sleep(25 * time.Second) // until holders take early data
	for i, r := range w.mesh {
		w.check(failures[i])
		w.pin(w.status(r).PID, *overloadCore)
	}
	for text := range strings.SplitSeq(*overloadRates, ",") {
		rate, err := strconv.Atoi(text)
		w.check(err)
		lost, before := w.tunnelsLost(), w.work()
		served, failed := w.offer(rate, length, func(ctx context.Context) bool {
			got, _ := w.mesh[rand.N(routers)].Get(ctx, "socks5h", "http://"+hosts[rand.N(routers)]+"/")
			return bytes.Equal(got, page)
		})
		fmt.Printf("offered %d/s: finished %.0f/s (%s), failed %d (%s), %d tunnels lost\n",
			rate, float64(len(served))/length.Seconds(), spread(served), len(failed), spread(failed), w.tunnelsLost()-lost)
		after, pages := w.work(), float64(len(served))
		fmt.Printf("  for each finished page: %.2f hellos, %.2f visits, %.0f packets\n",
			float64(after.hellos-before.hellos)/pages, float64(after.visits-before.visits)/pages, float64(after.packets-before.packets)/pages)
	}
}

// work is what all routers have done so far.
type work struct{ hellos, visits, packets uint64 }

func (w *world) work() (all work) {
	for _, r := range w.mesh {
		status := w.status(r)
		all = work{all.hellos + status.Efforts.Hellos, all.visits + status.Counters.Accepted, all.packets + status.Counters.SentDatagrams}
	}
	return all
}

// offer starts fetches on time, whatever became of earlier ones, and returns how long each took.
func (w *world) offer(rate int, length time.Duration, fetch func(context.Context) bool) (served, failed []time.Duration) {
	const deadline = 5 * time.Second
	var mu sync.Mutex
	var fetches sync.WaitGroup
	gap, start := time.Second/time.Duration(rate), time.Now()
	for at := time.Duration(0); at < length; at += gap {
		time.Sleep(at - time.Since(start))
		fetches.Go(func() {
			ctx, cancel := context.WithTimeout(w.ctx, deadline)
			defer cancel()
			began, into := time.Now(), &failed
			if fetch(ctx) {
				into = &served
			}
			mu.Lock()
			defer mu.Unlock()
			*into = append(*into, time.Since(began))
		})
	}
	fetches.Wait()
	return served, failed
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "-"
	}
	slices.Sort(times)
	return fmt.Sprintf("median %.2f s, slowest 1%% %.2f s", times[len(times)/2].Seconds(), times[len(times)*99/100].Seconds())
}

func (w *world) tunnelsLost() (n int) {
	for _, r := range w.mesh {
		n += strings.Count(r.Log(), "friend is down")
	}
	return n
}

// pin keeps all threads of a process on one core.
func (w *world) pin(pid, core int) {
	var cores unix.CPUSet
	cores.Set(core)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	w.check(err)
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		w.check(err)
		w.check(unix.SchedSetaffinity(id, &cores))
	}
}
