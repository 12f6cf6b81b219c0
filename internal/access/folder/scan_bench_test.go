//go:build unix

package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func BenchmarkScan(b *testing.B) {
	const files = 150_000
	h := &Handler{Path: b.TempDir(), hashWait: time.Hour}
	name := func(n int) string {
		return filepath.Join(h.Path, fmt.Sprintf("box-%03d/Minutes of the harbour committee, with the treasurer's report and the letters that it answered, page %d.txt", n/200, n))
	}
	for n := range files {
		must(b, os.MkdirAll(filepath.Dir(name(n)), 0o700))
		must(b, os.WriteFile(name(n), fmt.Append(nil, n), 0o600))
	}
	time.Sleep(time.Second)
	must(b, h.Scan(b.Context()))
	b.Run("unchanged", func(b *testing.B) {
		for b.Loop() {
			must(b, h.Scan(b.Context()))
		}
	})
	deleted := 0
	b.Run("one deleted", func(b *testing.B) {
		for ; b.Loop(); deleted++ {
			must(b, os.Remove(name(deleted)))
			must(b, h.Scan(b.Context()))
		}
	})
}
