package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
)

// BenchmarkConnections is what a short answer on a new connection costs a holder. That has one friend, and so passes nothing on for others.
func BenchmarkConnections(b *testing.B) {
	const others = 6
	page := strings.Repeat("A lamp. ", 256)
	w := newWorld(b, others+1, append(localmesh.Ring(others, 1, 2), [2]int{0, others}))
	holder, port := w.mesh[others], w.openPort()
	go func() {
		_ = http.Serve(port, http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(out, page) }))
	}()
	program, err := holder.Host(w.ctx, "program", port.Addr())
	w.check(err)
	folder := w.publishEssays(holder)
	folder.put("page.jpg", page)

	for _, site := range [][2]string{{"program", program}, {"folder", folder.main}} {
		for _, rate := range []time.Duration{300, 1000} {
			b.Run(fmt.Sprintf("%s/%d-a-second", site[0], rate), func(b *testing.B) {
				var all sync.WaitGroup
				before := w.usage(holder)
				for i := 0; b.Loop(); i++ {
					time.Sleep(time.Until(before.at.Add(time.Duration(i) * time.Second / rate)))
					all.Go(func() {
						if got, err := w.mesh[i%others].Get(w.ctx, "socks5h", "http://"+site[1]+"/page.jpg"); string(got) != page {
							b.Errorf("got %d bytes and %v", len(got), err)
						}
					})
				}
				all.Wait()
				after, n := w.usage(holder), float64(b.N)
				b.ReportMetric(float64((after.cpu-before.cpu).Microseconds())/n, "holder-µs/op")
				b.ReportMetric(float64(after.switches-before.switches)/n, "wake-ups/op")
				b.ReportMetric(float64(after.SentDatagrams+after.ReceivedDatagrams-before.SentDatagrams-before.ReceivedDatagrams)/n, "datagrams/op")
			})
		}
	}
}
