package homepage

import (
	"context"
	"fmt"
	"html"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
)

func TestPlainWordsKeepTheWarningAndDropTheCommand(t *testing.T) {
	for said, want := range map[string]string{
		"What you add is only on this disk, and no friend is up.\nYou have joined.":                  "You have joined.",
		"Ben still has a link to essays. To revoke one, run \"wick link remove essays ben\".\nDone.": "Ben still has a link to essays. \nDone.",
		`that is a card: give it to "wick friend add NAME". Ask again.`:                              "that is a card. Ask again.",
		"Port 80 of essays leads nowhere: the router does not find /a.b/c.":                          "This router cannot serve essays: the router does not find /a.b/c.",
		"Left out (hidden): port 80.txt, claim.md, \"a. b\"":                                         "Left out (hidden): port 80.txt, claim.md, \"a. b\"",
		`you have a friend "jo" already: choose another name, or first run: wick friend remove jo`:   `you have a friend "jo" already: choose another name, or first remove that friend`,
		"it was not made by wick: ask for the output of: wick invite NAME":                           "it was not made by wick: ask for a new one",
		`It is off, or run "wick publish "C:\a.b" --as "my site"" again. Done.`:                      "It is off. Done.",
		"Run \"wick run\".\nKeep it running.\nAdd --wait.":                                           "Keep it running.",
	} {
		if got := plain(said); got != want {
			t.Errorf("%q became %q", said, got)
		}
	}
}

func TestAWrongInvitationIsRefusedWithoutACommand(t *testing.T) {
	_, friends := card.ParseWelcome("Hello")
	_, routers := card.ParseInvitation("Hello")
	for want, err := range map[string]error{"under Friends": friends, "under Your sites": routers} {
		if got := sentence(err.Error()); !strings.Contains(got, want) || strings.Contains(got, "wick ") {
			t.Errorf("%q became %q", err, got)
		}
	}
}

func TestADoubtHasButtonsInPlaceOfItsCommands(t *testing.T) {
	s, b := newScene(t), home.Block{Name: "essays", Address: claim.Address{7}, Services: []home.Service{{Folder: "/my essays", Port: 80}}}
	s.member.Examine = func(context.Context) doctor.Report {
		return doctor.Report{State: &home.State{Blocks: []home.Block{b}}, Warnings: []doctor.Finding{{
			Severe: true, Problem: `some files of essays on port 80 are older: fetch those back with "wick mirror - '/my essays'", or run "wick confirm '/my essays'" to go on`,
		}}}
	}
	page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String()
	if !strings.Contains(page, "some files of essays are older.") || !strings.Contains(page, `"go-on?path=%2Fmy`) || !strings.Contains(page, `"fetch-back?`) || strings.Contains(page, "wick confirm") {
		t.Error(page)
	}
}

func TestASlowButtonHoldsUpNothingAndItsEndIsShownOnAnyPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.member.Run = func(context.Context, Command) Result {
			time.Sleep(time.Minute)
			return Result{}
		}
		back := s.ask(http.MethodPost, "/SECRET/join", "token="+s.token).Header().Get("Location")
		if reply := s.ask(http.MethodGet, back, ""); !strings.Contains(reply.Body.String(), "Calling your friend") || reply.Header().Get("Refresh") == "" {
			t.Errorf("meanwhile it shows %v", reply)
		}
		time.Sleep(time.Minute)
		for _, want := range []bool{true, false} {
			if page := s.ask(http.MethodGet, "/SECRET/router", "").Body.String(); strings.Contains(page, "You have joined") != want {
				t.Error(page)
			}
		}
	})
}

func TestAMembersNamesAreNeverReworded(t *testing.T) {
	for _, name := range []string{"Notes on the claim.docx", "A walk to the port.docx", "Letters from the port", "Mr. Tide; this command", "a --b", `say "when"`, "port 80"} {
		s, b := newScene(t), home.Block{Name: "essays", Services: []home.Service{{Folder: "/" + name, Port: 80}}}
		s.member.Examine = func(context.Context) doctor.Report {
			return doctor.Report{State: &home.State{Blocks: []home.Block{b}}, Warnings: []doctor.Finding{
				{Severe: true, Problem: "Port 80 of essays leads nowhere: the router does not find /" + name + "."},
				{Problem: fmt.Sprintf("Readers do not get %q.", "x"+name), Remedy: `Clean them, or run "wick allow x".`},
			}}
		}
		s.member.Run = func(context.Context, Command) Result {
			return Result{Said: "Held back:\n  y" + name + ": an author\nRun \"wick allow\".\n", Names: []string{"y" + name}}
		}
		back := s.ask(http.MethodPost, "/SECRET/follow", "token="+s.token).Header().Get("Location")
		pages := html.UnescapeString(s.ask(http.MethodGet, back, "").Body.String() + s.ask(http.MethodGet, "/SECRET/router", "").Body.String())
		for _, want := range []string{"does not find /" + name + ".", fmt.Sprintf("get %q.", "x"+name), "y" + name + ": an author"} {
			if !strings.Contains(pages, want) || strings.Contains(pages, "wick allow") {
				t.Errorf("the pages lack %q, or name a command:\n%s", want, pages)
			}
		}
	}
}
