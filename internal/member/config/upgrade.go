package config

import (
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// Upgrade brings the text of version 1 to the present one, and reports whether it was of that version. Such a file
// spells out every default of its time, so those that were unsafe are no choice of its member's, and give way.
func Upgrade(text []byte) (_ []byte, was bool) {
	var old Config
	if toml.Unmarshal(text, &old) != nil || old.Version != 1 {
		return text, false
	}
	replace := func(name string, value any) {
		if first, end := findSetting(text, name); end > 0 {
			text = slices.Concat(text[:first], fmt.Appendf(nil, "%s = %#v", name, value), text[end:])
		}
	}
	replace("version", version)
	if old.Shelves == "both" {
		replace("shelves", Default().Shelves)
	}
	return text, true
}
