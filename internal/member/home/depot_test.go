package home

import (
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestAMemberWhoKeptNoShelfKeepsNoDepot(t *testing.T) {
	for line, want := range map[string]int{`shelves = "keep"`: 1 << 30, `shelves = "none"`: 0, `shelves = "use"`: 0, "depot_mib = 0": 0, "depot_mib = 2": 2 << 20} {
		d := newDir(t)
		put(t, d, store.ConfigFile, "version = 2\n"+line+"\n")
		if got := must(d.Config()).DepotBytes(); got != want {
			t.Errorf("with %s, it keeps %d bytes", line, got)
		}
	}
}

func TestASiteThatUsedAllGuardsHasAWideLeg(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	text := string(must(os.ReadFile(d.Path(store.StateFile))))
	put(t, d, store.StateFile, strings.Replace(text, `"legs"`, `"all_guards": true, "legs"`, 1))
	if b := must(d.State()).Blocks[0]; !b.WideLeg || b.Depot {
		t.Errorf("it is read as %+v", b)
	}
}
