package config

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// shelvesHelp stood above the setting that depot_mib has replaced.
const shelvesHelp = "# Crowded sites can leave encrypted pieces of their pages in strangers' memory. \"keep\" holds some for\n" +
	"# others. \"use\" lets yours do so, but a reader can then tell which pages others read. There are also \"both\" and \"none\".\n"

// earlier is what Upgrade reads of a file.
type earlier struct {
	Version int    `toml:"version"`
	Shelves string `toml:"shelves"`
}

func readEarlier(text []byte) (old earlier, ok bool) {
	ok = toml.Unmarshal(text, &old) == nil && old.Version <= version
	old.Shelves = strings.ToLower(strings.TrimSpace(old.Shelves))
	return old, ok
}

// ChoseShelves reports whether the member has let their sites leave pieces with strangers, in an earlier release.
func ChoseShelves(text []byte) bool {
	old, ok := readEarlier(text)
	return ok && (old.Shelves == "use" || old.Shelves == "both" && old.Version != 1)
}

// Upgrade brings the text of an earlier release to the present one, and reports whether it was such. A file of version 1
// spells out every default of its time, so those that were unsafe are no choice of its member's, and give way.
func Upgrade(text []byte) (_ []byte, was bool) {
	old, ok := readEarlier(text)
	if !ok || old.Version != 1 && old.Shelves == "" {
		return text, false
	}
	replace := func(name, line string) {
		if first, end := findSetting(text, name); end > 0 {
			text = slices.Concat(text[:first], []byte(line), text[end:])
		}
	}
	replace("version", fmt.Sprint("version = ", version))
	depot, _ := Find("depot_mib") // it exists
	lent := Default()
	if old.Shelves != "keep" && old.Shelves != "both" {
		lent.DepotMiB = 0
	}
	if _, set := findSetting(text, depot.Name); set > 0 {
		replace("shelves", "")
	}
	replace("shelves", depot.Line(lent))
	return bytes.Replace(text, []byte(shelvesHelp), []byte("# "+strings.ReplaceAll(depot.Help, "\n", "\n# ")+"\n"), 1), true
}
