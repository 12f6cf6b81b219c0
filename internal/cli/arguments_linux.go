package cli

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"unsafe"
)

// secretLike matches a piece of a link or an invitation, however that is typed. A path does not.
var secretLike = regexp.MustCompile(`(?i)(?:^|://)[^/]*[a-z0-9]{24}|\w\.wick`)

// hideLinks takes a command's arguments out of the list of running programs, which every user can read, if they have a link.
// Linux shows there the very memory that os.Args points into.
func hideLinks() {
	if !slices.ContainsFunc(os.Args[1:], secretLike.MatchString) {
		return
	}
	for i := 1; i < len(os.Args); i++ {
		shown := os.Args[i]
		os.Args[i] = strings.Clone(shown)
		clear(unsafe.Slice(unsafe.StringData(shown), len(shown)))
	}
}
