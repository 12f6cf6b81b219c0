//go:build linux

package tun

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func joinNetwork(t *testing.T, search string) {
	was := resolvConf
	t.Cleanup(func() { resolvConf = was })
	resolvConf = filepath.Join(t.TempDir(), "resolv.conf")
	must(t, os.WriteFile(resolvConf, []byte("search "+search+"\n"), 0o600))
}

func within(zones []string, name string) bool {
	return slices.ContainsFunc(zones, func(zone string) bool { return strings.HasSuffix(name, "."+zone) })
}

func TestTheZonesCoverEachSearchDomain(t *testing.T) {
	joinNetwork(t, "Home.example. . isp.example")
	for name, ours := range map[string]bool{
		"diary.wick": true, "diary.wick.home.example": true, "diary.wick.isp.example": true, "1." + ReverseZone + ".isp.example": true,
		"www.isp.example": false, "www.wick.de": false,
	} {
		if within(Zones(), name) != ours {
			t.Errorf("%s, with the zones %v", name, Zones())
		}
	}
}

func TestTheZonesThatAResolverWasToldCoverALaterNetwork(t *testing.T) {
	joinNetwork(t, "home.example")
	told := Zones()
	joinNetwork(t, "cafe.example")
	var breach error
	if name := "diary.wick.cafe.example"; meantForMesh(name) && !within(told, name) {
		breach = errors.New("the resolver asks the provider for " + name)
	}
	knownbug.Expect(t, "search-domain-tells-the-provider", breach)
}
