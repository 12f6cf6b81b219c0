package check

import (
	"fmt"
	"regexp"
	"slices"
)

// names matches host names, mesh addresses, and a member's names for blocks and routers.
var names = regexp.MustCompile(`(?i)\b([a-z2-7]{24}|fd77:|new-\w+|[br]\d+)\b`)

func logsAreDiscreet(h *history, v *Verdict) {
	for _, log := range h.Logs {
		var allowed []string
		for _, router := range append(h.friends(log.Router), log.Router) { // its own is in its directory's name
			allowed = append(allowed, fmt.Sprintf("r%d", router))
		}
		named := slices.DeleteFunc(names.FindAllString(log.Text, -1), func(name string) bool { return slices.Contains(allowed, name) })
		v.judge(len(named) == 0, h.Zero, "router %d's log has %q", log.Router, named)
	}
}
