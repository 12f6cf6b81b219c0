//go:build linux

package tun

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
	synctest.Test(t, func(t *testing.T) {
		joinNetwork(t, "home.example")
		told, failures := make(chan []string, 9), []error{nil, errors.New("the resolver is restarting"), nil}
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); synctest.Wait() }()
		go FollowZones(ctx, func(zones []string) (err error) {
			if err, failures = failures[0], failures[1:]; err == nil {
				told <- zones
			}
			return err
		})
		if zones := <-told; !within(zones, "diary.wick.home.example") {
			t.Errorf("at home it is told %v", zones)
		}
		must(t, os.WriteFile(resolvConf, []byte("search cafe.example\n"), 0o600))
		time.Sleep(time.Second)
		if len(told) != 1 || !within(<-told, "diary.wick.cafe.example") {
			t.Error("the resolver asks the provider for diary.wick.cafe.example")
		}
	})
}
