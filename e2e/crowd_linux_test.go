package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
)

var (
	crowdSize = flag.Int("crowd", 8192, "how many connections BenchmarkCrowd opens")
	crowdRate = flag.Int("crowd-rate", 600, "how many of them a second")
)

// BenchmarkCrowd has one reader open connections and keep them without reading,
// while another fetches pages and downloads from the same block.
func BenchmarkCrowd(b *testing.B) {
	for _, crowd := range []struct{ name, port, request string }{
		{"stalled", "81", "GET /large HTTP/1.0\r\n\r\n"},
		{"stalled-folder", "82", "GET /large HTTP/1.0\r\n\r\n"},
		{"idle", "81", ""},
		{"silent-folder", "82", ""},
		{"idle-folder", "82", "GET /page HTTP/1.1\r\nHost: x\r\n\r\n"},
	} {
		b.Run(crowd.name, func(b *testing.B) { benchmarkCrowd(b, crowd.port, crowd.request) })
	}
}

func benchmarkCrowd(b *testing.B, port, request string) {
	const largeSize = 64 << 20
	w, owner, reader := newRing(b, 6)
	s, folder := w.publish(owner), b.TempDir()
	page := s.document[:50<<10]
	w.check(os.WriteFile(filepath.Join(folder, "page"), page, 0o600))
	w.check(os.WriteFile(filepath.Join(folder, "large"), make([]byte, largeSize), 0o600))
	w.run(owner, "serve", "library", "81", w.serveFiles(folder))
	w.run(owner, "serve", "library", "82", folder)
	get := func(path string) ([]byte, time.Duration) {
		ctx, cancel := context.WithTimeout(w.ctx, repairPromise)
		defer cancel()
		began := time.Now()
		got, _ := reader.Get(ctx, "socks5h", "http://"+s.host+":81"+path) // callers compare the bytes
		return got, time.Since(began)
	}
	download := func() (mbitPerSecond float64) {
		got, took := get("/large")
		return float64(len(got)) * 8 / 1e6 / took.Seconds()
	}
	b.ReportMetric(download(), "Mbit/s-before")
	quiet := w.dial(w.forward(reader, s.host, "81"))

	door := w.forward(w.mesh[2], s.host, port)
	waits := make(chan time.Duration, 1000)
	pace := time.Tick(time.Second / time.Duration(*crowdRate))
	pages := 0
	for i := range *crowdSize {
		<-pace
		conn, err := (&net.Dialer{Control: smallBuffers}).Dial("tcp", door)
		w.check(err)
		b.Cleanup(func() { conn.Close() })
		_, _ = io.WriteString(conn, request) // it may have been evicted already
		if i%(*crowdRate/4) == 0 && pages < cap(waits) {
			pages++
			go func() {
				got, took := get("/page")
				if !bytes.Equal(got, page) {
					b.Logf("a page failed after %v", took)
					took = repairPromise
				}
				waits <- took
			}()
		}
	}
	descriptors := w.descriptors(owner)
	var sorted []time.Duration
	for range pages {
		sorted = append(sorted, <-waits)
	}
	slices.Sort(sorted)
	served, _ := slices.BinarySearch(sorted, repairPromise)
	// The download is to share the holder with the crowd's streams, not with their arrival.
	for seen := uint64(0); seen != w.status(owner).Counters.Accepted; time.Sleep(3 * time.Second) {
		seen = w.status(owner).Counters.Accepted
	}
	b.ReportMetric(download(), "Mbit/s-after")
	b.ReportMetric(w.peakMiB(owner), "holder-peak-MiB")
	b.ReportMetric(float64(max(descriptors, w.descriptors(owner))), "holder-descriptors")
	b.ReportMetric(float64(pages-served), fmt.Sprintf("of-%d-pages-failed", pages))
	b.ReportMetric(sorted[pages/2].Seconds(), "page-median-s")
	b.ReportMetric(sorted[pages-1].Seconds(), "page-worst-s")

	_, err := io.WriteString(quiet, "GET /page HTTP/1.0\r\n\r\n")
	w.check(err)
	if got, err := io.ReadAll(quiet); err != nil || !bytes.HasSuffix(got, page) {
		b.Errorf("a connection that was idle from before the crowd gave %d bytes and %v", len(got), err)
	}
}

// smallBuffers keeps the crowd from filling the machine's memory for sockets:
// on loopback, each would take megabytes.
func smallBuffers(_, _ string, raw syscall.RawConn) (err error) {
	control := raw.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10),
		)
	})
	return errors.Join(control, err)
}

// serveFiles runs a web server that never hangs up on an idle visitor.
func (w *world) serveFiles(folder string) string {
	listener, err := (&net.ListenConfig{Control: smallBuffers}).Listen(w.ctx, "tcp", "127.0.0.1:0")
	w.check(err)
	server := &http.Server{Handler: http.FileServer(http.Dir(folder))}
	w.Cleanup(func() { server.Close() })
	go func() { _ = server.Serve(listener) }() // ends only by Close
	return listener.Addr().String()
}

// peakMiB is the most that a router has had resident, its program included.
func (w *world) peakMiB(r *localmesh.Router) float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.status(r).PID))
	w.check(err)
	kib, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(text)[1]), 64)
	w.check(err)
	return kib / 1024
}

func (w *world) descriptors(r *localmesh.Router) int {
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", w.status(r).PID))
	w.check(err)
	return len(open)
}
