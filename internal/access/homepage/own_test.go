package homepage

import (
	"context"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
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

func TestACardSaysWhoStillServesASite(t *testing.T) {
	for holder, served := range map[home.Holder]bool{{Name: "attic", Key: home.Key{1}}: true, {Name: "invited"}: false} {
		s, b := newScene(t), home.Block{Name: "diary", Standing: home.Held, Services: []home.Service{{Folder: "/diary"}}, Holders: []home.Holder{holder}}
		var heard []control.Holder
		s.member.Examine = func(context.Context) (r doctor.Report) {
			r.State, r.Running = &home.State{Blocks: []home.Block{b}}, true
			r.Blocks = []control.Block{{Name: b.Name, Saved: true, Services: []control.Service{{Source: "/diary", Trouble: control.Missing}}}}
			r.Blocks[0].Holders = heard
			return r
		}
		if page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String(); strings.Contains(page, "still work") || strings.Contains(page, "whenever one is on") != served {
			t.Errorf("while %s is off:\n%s", holder.Name, page)
		}
		heard = []control.Holder{{Name: holder.Name, Step: control.InStep}}
		page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String()
		saysGone := strings.Contains(page, "gives readers nothing") || strings.Contains(page, ">offline<")
		if saysGone == served || strings.Contains(page, "still work at <bdi>attic") != served {
			t.Errorf("with %s:\n%s", holder.Name, page)
		}
	}
}

func TestAnInboxsSecondRouterIsNotShownAsDead(t *testing.T) {
	s, b := newScene(t), home.Block{Name: "letters", Address: claim.Address{7}}
	following := home.Following{Name: b.Name}
	following.Link.Block, following.Offer.Inbox.Room = b.Address, 1
	s.member.Examine = func(context.Context) (r doctor.Report) {
		r.State, r.Blocks = &home.State{Blocks: []home.Block{b}, Follows: []home.Following{following}}, []control.Block{{Name: b.Name}}
		return r
	}
	page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String()
	if strings.Contains(page, "open nothing") || strings.Contains(page, "not published") || !strings.Contains(page, "are then not collected") {
		t.Error(page)
	}
}

func TestNoSiteIsCopiedOverAMembersFiles(t *testing.T) {
	for has, runs := range map[string]bool{"": true, "Tax": false, ".wick-mirror": true} {
		s, folder := newScene(t), t.TempDir()
		if err := os.MkdirAll(filepath.Join(folder, has), 0o700); err != nil {
			t.Fatal(err)
		}
		if s.ask(http.MethodPost, "/SECRET/second-join", url.Values{"token": {s.token}, "path": {folder}}.Encode()); (s.ran != nil) != runs {
			t.Errorf("in a folder with %q, it ran %q", has, s.ran)
		}
	}
}

func TestAnInboxsSecondRouterCountsWhatWaits(t *testing.T) {
	s, b := newScene(t), home.Block{Name: "post", Address: claim.Address{7}}
	following := home.Following{Name: b.Name}
	following.Link.Block = b.Address
	following.Offer.Inbox.Largest = 1
	s.member.Examine = func(context.Context) (r doctor.Report) {
		r.State = &home.State{Blocks: []home.Block{b}, Follows: []home.Following{following}}
		r.Blocks, r.Follows = []control.Block{{Name: b.Name}}, []control.Following{{Name: b.Name, Deliveries: 2}}
		return r
	}
	if page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String(); !strings.Contains(page, "Waiting here now: 2.") {
		t.Error(page)
	}
}
