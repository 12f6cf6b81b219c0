package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
)

// usage is what a router's process has used so far.
type usage struct {
	at       time.Time
	cpu      time.Duration
	switches int // how often a thread of it was given a core
	threads  int
	control.Counters
}

func (w *world) usage(r *localmesh.Router) usage {
	status := w.status(r)
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", status.PID))
	w.check(err)
	u := usage{at: time.Now(), threads: len(threads), Counters: status.Counters}
	for _, thread := range threads {
		text, err := os.ReadFile(thread)
		w.check(err)
		var running, waiting, switches int
		_, err = fmt.Sscan(string(text), &running, &waiting, &switches)
		w.check(err)
		u.cpu, u.switches = u.cpu+time.Duration(running), u.switches+switches
	}
	return u
}

func (w *world) privateMiB(r *localmesh.Router) float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", w.status(r).PID))
	w.check(err)
	kib, err := strconv.ParseFloat(string(regexp.MustCompile(`Anonymous: *(\d+)`).FindSubmatch(text)[1]), 64)
	w.check(err)
	return kib / 1024
}

// newLine returns a connection to a program, through one transit router.
func newLine(b *testing.B, program func(tcpConn)) (w *world, transit *localmesh.Router, conn net.Conn) {
	w = newWorld(b, 3, [][2]int{{0, 1}, {1, 2}})
	host := w.publish(w.mesh[0], "--legs", "0").host
	w.run(w.mesh[0], "serve", "library", "19", w.serveTCP(program))
	return w, w.mesh[1], w.dial(w.forward(w.mesh[2], host, "19"))
}

// BenchmarkTransit is one download, flat out.
func BenchmarkTransit(b *testing.B) {
	const size = 64 << 20
	w, transit, conn := newLine(b, func(conn tcpConn) {
		for zeros, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = conn.Write(zeros)
		}
	})
	before := w.usage(transit)
	for b.Loop() {
		_, err := io.CopyN(io.Discard, conn, size)
		w.check(err)
	}
	after, gigabytes := w.usage(transit), float64(b.N)*size/1e9
	b.ReportMetric(8*gigabytes/after.at.Sub(before.at).Seconds(), "Gbit/s")
	b.ReportMetric((after.cpu-before.cpu).Seconds()/gigabytes, "transit-CPU-s/GB")
	b.ReportMetric(w.privateMiB(transit), "transit-MiB")
}

// BenchmarkTrickle is the life of most routers: 500 lone messages a second.
func BenchmarkTrickle(b *testing.B) {
	w, transit, conn := newLine(b, func(conn tcpConn) { _, _ = io.Copy(io.Discard, conn) })
	message, pace := make([]byte, 1200), time.Tick(2*time.Millisecond)
	before := w.usage(transit)
	for b.Loop() {
		<-pace
		_, err := conn.Write(message)
		w.check(err)
	}
	after := w.usage(transit)
	b.ReportMetric(float64((after.cpu-before.cpu).Microseconds())/float64(b.N), "transit-µs/message")
	b.ReportMetric(float64(after.switches-before.switches)/float64(b.N), "wake-ups/message")
	b.ReportMetric(float64(after.ReceivedDatagrams-before.ReceivedDatagrams)/float64(b.N), "datagrams/message")
}

// BenchmarkIdle is a router with eight friends and a full table.
func BenchmarkIdle(b *testing.B) {
	const friends, blocks = 8, 25_000
	w := newWorld(b, friends+1, localmesh.Ring(friends+1, 1, 2, 3, 4))
	idler := w.mesh[friends]
	w.check(w.mesh[:friends].Each(func(r *localmesh.Router) error {
		args := []string{"claim", "--legs", "0", "--wait", patience.String()}
		for i := range blocks / friends {
			args = append(args, strconv.Itoa(i))
		}
		_, err := r.Wick(w.ctx, args...)
		return err
	}))
	w.check(idler.Await(w.ctx, func(s control.Status) bool { return s.Routes == blocks }))
	filled := w.privateMiB(idler)
	time.Sleep(15 * time.Second) // the last acknowledgements

	before := w.usage(idler)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	after := w.usage(idler)
	seconds := after.at.Sub(before.at).Seconds()
	b.ReportMetric(100*(after.cpu-before.cpu).Seconds()/seconds, "%core")
	b.ReportMetric(float64(after.switches-before.switches)/seconds, "wake-ups/s")
	b.ReportMetric(float64(after.SentBytes-before.SentBytes)/seconds/friends, "B/s/link")
	b.ReportMetric(float64(after.threads), "threads")
	b.ReportMetric(filled, "MiB-when-filled")
	b.ReportMetric(w.privateMiB(idler), "MiB")
}
