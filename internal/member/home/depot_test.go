package home

import (
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestTheSettingForShelvesBecomesThoseForDepots(t *testing.T) {
	for text, want := range map[string]struct{ uses, keeps bool }{
		"version = 2\nshelves = \"both\"":                {true, true},
		"version = 2\nShelves = ' Use '":                 {true, false},
		"version = 2\nshelves = \"keep\"":                {false, true},
		"version = 2\nshelves = \"none\"":                {false, false},
		"version = 2\nshelves = \"keep\"\ndepot_mib = 0": {false, false},
		"version = 1\nshelves = \"both\"":                {false, true}, // which was the default then
		"version = 1":                                    {false, true},
	} {
		d := newDir(t)
		check(t, mint(d, "essays"))
		path := d.Path(store.ConfigFile)
		check(t, os.WriteFile(path, []byte("# mine\n"+text+"\nlimit_mbit = 3\n"), 0o600))
		for range 2 {
			if c := must(d.Config()); c.DepotMiB > 0 != want.keeps || c.LimitMbit != 3 {
				t.Errorf("%q is read as %+v", text, c)
			}
			d.UpgradeConfig()
			if got := must(d.State()).Blocks[0].Depot; got != want.uses {
				t.Errorf("after %q, the site has a depot: %v", text, got)
			}
		}
		if stored := strings.ToLower(string(must(os.ReadFile(path)))); strings.Contains(stored, "shelves") || !strings.HasPrefix(stored, "# mine") {
			t.Errorf("%q is stored as %q", text, stored)
		}
	}
}
