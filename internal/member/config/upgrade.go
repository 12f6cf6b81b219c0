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

// Upgrade brings the text of an earlier release to the present one, and reports whether it was such.
//
// A member who kept no shelf for others keeps no depot. One whose sites used shelves is given no depot in their place:
// that would show strangers what shelves did not, such as when a site changes, and so is for the member to choose.
func Upgrade(text []byte) (_ []byte, was bool) {
	var old struct {
		Version int    `toml:"version"`
		Shelves string `toml:"shelves"`
	}
	if toml.Unmarshal(text, &old) != nil || old.Version > version || old.Version != 1 && old.Shelves == "" {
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
	if shelves := strings.ToLower(strings.TrimSpace(old.Shelves)); shelves != "keep" && shelves != "both" {
		lent.DepotMiB = 0
	}
	if _, set := findSetting(text, depot.Name); set > 0 {
		replace("shelves", "")
	}
	replace("shelves", depot.Line(lent))
	return bytes.Replace(text, []byte(shelvesHelp), []byte("# "+strings.ReplaceAll(depot.Help, "\n", "\n# ")+"\n"), 1), true
}
