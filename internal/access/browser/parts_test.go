package browser

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/web/fetch"
)

func TestTheGateAsksAboutSharedPartsAlongWithAPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &newVisit("").parts
		load := func(target, kind, folder string) {
			ps.watch(target, http.Header{})(&fetch.Answer{Header: http.Header{
				"Content-Type": {kind}, "Wick-Resumable": {folder}, "Cache-Control": {"no-cache"}, "Etag": {"1"}, "Content-Length": {"20000"},
			}})
		}
		turnAfter := func(wait time.Duration, want ...string) {
			t.Helper()
			time.Sleep(wait)
			asked := make(chan string, mostParts)
			ps.checkAll(func(target string, request http.Header) (int, http.Header, error) {
				asked <- target
				if target == "edited" || request.Get("If-None-Match") != "1" {
					return http.StatusOK, http.Header{}, nil
				}
				return http.StatusNotModified, http.Header{}, nil
			})
			time.Sleep(time.Second)
			var got []string
			for len(asked) > 0 {
				got = append(got, <-asked)
			}
			slices.Sort(got)
			if !slices.Equal(got, want) {
				t.Errorf("the gate asked about %q, not %q", got, want)
			}
		}
		answers := func(target, tag string) bool {
			return ps.unchanged(target, http.Header{"If-None-Match": {tag}}) != nil
		}
		load("logo", "image/png", "yes")
		for range firstRequests {
			load("a program's", "text/css", "")
		}
		load("photo", "image/png", "yes")
		load("style", "text/css", "yes")
		load("edited", "text/css", "yes")

		turnAfter(0, "edited", "logo", "style")
		answers("logo", "1")
		turnAfter(0, "edited", "logo", "style")
		if answers("edited", "1") || answers("style", "0") || !answers("style", "1") || answers("style", "1") {
			t.Error("a check must answer once, and only for the copy that it has found current")
		}
		time.Sleep(checkLasts)
		if answers("logo", "1") {
			t.Error("an old check has answered")
		}
		turnAfter(time.Minute, "edited", "logo", "style")
		turnAfter(time.Minute, "edited", "style")
	})
}
