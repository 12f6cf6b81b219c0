//go:build unix

package folder

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func chain(t testing.TB, depth int) (h *Handler, deepest string) {
	top, deepest := t.TempDir(), strings.Repeat("d/", depth)
	if err := os.MkdirAll(filepath.Join(top, deepest), 0o700); err != nil {
		t.Skip("this system has no such paths: ", err)
	}
	return &Handler{Path: top, Listed: true, Site: &testSite{}, Stop: t.Context().Done()}, deepest
}

// Each call to the system takes memory, so that counts the work without a clock.
func TestTheWorkOfAScanGrowsOnlyWithTheDepth(t *testing.T) {
	work := func(depth int) float64 {
		h, _ := chain(t, depth)
		return testing.AllocsPerRun(1, func() { scanned(t, h) })
	}
	if shallow, deep := work(25), work(100); deep > 8*shallow {
		t.Errorf("four times the depth takes %.0f times the work", deep/shallow)
	}
}

func TestARoutersDirectoryIsLeftOutAtAnyDepth(t *testing.T) {
	h, deepest := chain(t, 5)
	fill(t, h.Path, deepest+"page.txt", "d/d/identity.json", "d/d/config.toml", "d/page.txt")
	expectStatus(t, h, map[string]int{"/" + deepest + "page.txt": http.StatusNotFound, "/d/d/config.toml": http.StatusNotFound, "/d/page.txt": http.StatusOK})
	expectEdition(t, h, "d/", "d/page.txt")
}

func BenchmarkScanOfAChain(b *testing.B) {
	for _, depth := range []int{300, 1500} {
		b.Run(fmt.Sprint(depth), func(b *testing.B) {
			h, _ := chain(b, depth)
			for b.Loop() {
				if err := h.Scan(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
