package homepage

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestTheButtonTakesOffASiteAndNotAFolderThatAnotherMayShare(t *testing.T) {
	s, b := newScene(t), home.Block{Name: "circle", Address: claim.Address{7}, Services: []home.Service{{Folder: "/essays"}}}
	s.member.Examine = func(context.Context) (r doctor.Report) {
		r.State, r.Blocks = &home.State{Blocks: []home.Block{b}}, []control.Block{{Name: b.Name}}
		return r
	}
	if page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String(); !strings.Contains(page, `"unpublish?path=`+b.Host()+`&`) {
		t.Error(page)
	}
}

func TestOnlyACrowdedSiteIsOfferedWhatWouldHelpItAndThatHasNotBeenChosen(t *testing.T) {
	for _, c := range []struct {
		live  control.Block
		depot bool
		want  string
	}{
		{control.Block{NarrowLeg: true}, false, ""},
		{control.Block{Crowded: true}, false, "depot"},
		{control.Block{Crowded: true, NarrowLeg: true}, false, "depot wide-leg"},
		{control.Block{Crowded: true}, true, "no-depot"},
	} {
		s, b := newScene(t), home.Block{Name: "circle", Legs: home.DefaultLegs, Depot: c.depot, Services: []home.Service{{Folder: "/essays"}}}
		c.live.Name = b.Name
		s.member.Examine = func(context.Context) (r doctor.Report) {
			r.State, r.Blocks = &home.State{Blocks: []home.Block{b}}, []control.Block{c.live}
			return r
		}
		page, offered := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String(), []string{}
		for _, name := range []string{"depot", "wide-leg", "no-depot"} {
			if _, known := buttons[name]; known && strings.Contains(page, `"`+name+`?`) {
				offered = append(offered, name)
			}
		}
		if got := strings.Join(offered, " "); got != c.want || strings.HasPrefix(got, "depot") != strings.Contains(page, "which pages are read") {
			t.Errorf("%+v is offered %q, or is not told the price", c, got)
		}
	}
}
