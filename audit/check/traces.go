package check

import (
	"fmt"
	"regexp"
	"slices"
)

// names matches host names, mesh addresses, and a member's names for blocks and routers.
var names = regexp.MustCompile(`(?i)\b([a-z2-7]{24}|[a-z2-7]{63,66}|fd77:|new-\w+|[br]\d+)\b`)

func tracesAreDiscreet(h *history, v *Verdict) {
	for _, t := range h.Traces {
		var allowed []string
		for _, router := range append(h.friends(t.Router), t.Router) { // its own is in its directory's name
			allowed = append(allowed, fmt.Sprintf("r%d", router))
		}
		named := slices.DeleteFunc(names.FindAllString(t.Log, -1), func(name string) bool { return slices.Contains(allowed, name) })
		v.judge(len(named) == 0, h.Zero, "router %d's log has %q", t.Router, named)
		for name, mode := range t.Modes {
			v.judge(mode&0o077 == 0, h.Zero, "router %d's %s has mode %v", t.Router, name, mode)
		}
	}
}
