package cli

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestANameKeepsItsAddressNumber(t *testing.T) {
	host := pastedLink.Host()
	state := &home.State{Nicknames: []home.Nickname{{Name: "drafts", Host: "7." + host}, {Name: "library", Host: host}}}
	for typed, want := range map[string]string{
		"drafts":                   "7." + host,
		"drafts.wick":              "7." + host,
		"http://www.drafts.wick/a": "www.7." + host,
		"drafts:22":                "7." + host,
		"7.library":                "7." + host,
		"library":                  host,
		"7." + strings.TrimSuffix(host, claim.Suffix): "7." + host,
	} {
		if got, err := findDestination(state, typed); err != nil || got.host != want {
			t.Errorf("%q gives %v, %v", typed, got, err)
		}
	}
}
