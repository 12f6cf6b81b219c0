package home

import (
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestTheSettingForShelvesSaysWhetherToKeepDepotsAndGivesNoSiteOne(t *testing.T) {
	for text, keeps := range map[string]bool{
		"version = 2\nshelves = \"both\"":                true,
		"version = 2\nShelves = ' Use '":                 false,
		"version = 2\nshelves = \"keep\"":                true,
		"version = 2\nshelves = \"none\"":                false,
		"version = 2\nshelves = \"keep\"\ndepot_mib = 0": false,
		"version = 1\nshelves = \"both\"":                true,
		"version = 1":                                    true,
	} {
		d := newDir(t)
		check(t, mint(d, "essays"))
		put(t, d, store.ConfigFile, "# mine\n"+text+"\nlimit_mbit = 3\n")
		for range 2 {
			if c := must(d.Config()); c.DepotBytes() > 0 != keeps || c.LimitMbit != 3 {
				t.Errorf("%q is read as %+v", text, c)
			}
			if d.UpgradeConfig(); must(d.State()).Blocks[0].Depot {
				t.Errorf("after %q, the site has a depot", text)
			}
		}
		if stored := strings.ToLower(string(must(os.ReadFile(d.Path(store.ConfigFile))))); strings.Contains(stored, "shelves") || !strings.HasPrefix(stored, "# mine") {
			t.Errorf("%q is stored as %q", text, stored)
		}
	}
}

// The file is as 0.6.0 left it after "wick set shelves both".
func TestARouterThatUsedShelvesOpensWithItsOtherSettingsAndNoWordOfThem(t *testing.T) {
	d := copyOf(t, "testdata/0.6.0")
	check(t, d.Update(func(s *State) error {
		s.Choices["shelves"] = s.Choices["limit_mbit"]
		s.remark(Remark{Setting: "shelves", Here: "keep", Text: "A later setting waits for your word: wick set shelves both"})
		return nil
	}))
	d.UpgradeConfig()
	c, s, text := must(d.Config()), must(d.State()), string(must(os.ReadFile(d.Path(store.ConfigFile))))
	if c.DepotBytes() != 1<<30 || len(c.PublicAddresses) != 1 || s.Block("essays").Depot || len(s.Remarks(c)) > 0 {
		t.Errorf("it has %+v, %+v and the remarks %q", c, s.Block("essays"), s.Remarks(c))
	}
	if strings.Contains(text, "shelves") || strings.Contains(text, "strangers' memory") || !strings.Contains(text, "0 means none.\ndepot_mib = 1024\n") {
		t.Errorf("config.toml is now:\n%s", text)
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
