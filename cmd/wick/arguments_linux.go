package main

import (
	"os"
	"strings"
	"unsafe"
)

// hideLinks takes a command's arguments out of the list of running programs, which every user can read, if they have a link.
// Linux shows there the very memory that os.Args points into.
func hideLinks() {
	if !meshHost.MatchString(strings.ToLower(strings.Join(os.Args[1:], " "))) {
		return
	}
	for i := 1; i < len(os.Args); i++ {
		shown := os.Args[i]
		os.Args[i] = strings.Clone(shown)
		clear(unsafe.Slice(unsafe.StringData(shown), len(shown)))
	}
}
