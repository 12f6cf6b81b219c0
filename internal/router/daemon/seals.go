package daemon

import "lanternwick.org/wick/internal/member/home"

// LastSeals returns the seals that a stopped router last used, by their folders. It has none if it cannot read them.
func LastSeals(dir *home.Dir) map[string]home.Key {
	var stored editions
	_ = stored.load(dir.Path(editionsFile)) // the router names a damaged file when it starts
	seals := map[string]home.Key{}
	for name, edition := range stored.all {
		seals[name] = edition.Seal
	}
	return seals
}
