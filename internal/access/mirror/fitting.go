package mirror

import (
	"cmp"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
)

// A mirror on Windows gives look-alike names to the files that cannot have their own there. A follower must not, since it serves its copy as the site.

var (
	// windowsRefuses matches a sign that no name may have, or have at its end.
	windowsRefuses = regexp.MustCompile(`[<>:"\\|?*\x00-\x1f]|[. ]$`)
	// windowsDevices are the names that it keeps for itself, whatever their extension.
	windowsDevices = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)
)

// forWindows returns one step of a path with Unicode's wide forms of those signs, or its pictures of the invisible ones.
func forWindows(step string) string {
	step = windowsRefuses.ReplaceAllStringFunc(step, func(sign string) string {
		if sign[0] <= ' ' {
			return string('␀' + rune(sign[0]))
		}
		return string('！' + rune(sign[0]-'!'))
	})
	if windowsDevices.MatchString(step) {
		return "_" + step
	}
	return step
}

// localise has a site's list name its entries as the copy does.
func (c *Copy) localise(list *listing) error {
	err := list.narrow(c.Within)
	if err == nil && (runtime.GOOS == "windows" || c.asOnWindows) {
		list.rename(forWindows)
	}
	return err
}

// rename gives each entry a name that fits, unless another has that. It then keeps its own, and the disk refuses it.
func (l *listing) rename(fit func(step string) string) {
	renamed, folders := slices.Clone(l.entries), map[string]string{}
	l.siteNames = map[string]string{}
	for i, e := range renamed { // each comes after its folder
		parent, step := path.Split(strings.TrimSuffix(e.Name, "/"))
		place, fitted := cmp.Or(folders[parent], parent), fit(step)
		for _, ending := range []string{"", "/"} {
			if l.find(parent+fitted+ending).Name != "" || l.siteNames[place+fitted+ending] != "" {
				fitted = step
			}
		}
		name := place + fitted + e.Name[len(parent+step):]
		if name != e.Name {
			renamed[i].Name, l.siteNames[name] = name, e.Name
			if e.IsFolder() {
				folders[e.Name] = name
			}
		}
	}
	slices.SortFunc(renamed, func(a, b filelist.Entry) int { return strings.Compare(a.Name, b.Name) })
	l.entries = renamed
}

// atSite returns the site's name for one in the copy.
func (l *listing) atSite(name string) string { return l.prefix + cmp.Or(l.siteNames[name], name) }
