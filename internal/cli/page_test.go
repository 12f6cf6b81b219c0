package cli

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
)

const refused = "That did not work"

// arrives has a router use the invitation for a name, and returns its check words. One that applies waits outside.
func (d *desk) arrives(name string, key home.Key, applies bool) string {
	d.check(d.dir.Update(func(s *home.State) error {
		if secret := s.Invitation(name).Secret; applies {
			s.Offered(secret, key, time.Now())
		} else {
			s.Redeem(secret, key, time.Now())
		}
		return nil
	}))
	return act.CheckWords(d.dir, key)
}

func (d *desk) joins(name string, key home.Key) string {
	d.wick("invite", name)
	return d.arrives(name, key, false)
}

func (d *desk) publishes(file, text string) (folder string) {
	folder = d.write(file, text)
	d.wick("publish", folder)
	return folder
}

func (d *desk) allowed(folder string) *home.Agreement {
	allowed, err := d.dir.Allowed()
	d.check(err)
	return allowed.In(folder)
}

func (d *desk) choose(folder string) tab {
	return d.open("choose").press("Go there", "at", folder)
}

func signedBy(authors string) string { return "---\nauthor: " + authors + "\n---\n" }

func TestOnlyTheKeyWhoseWordsWereShownIsConfirmedOrRemoved(t *testing.T) {
	for _, button := range []string{"The words are the same", "They differ", "Yes, remove"} {
		for _, late := range []bool{false, true} {
			t.Run(button, func(t *testing.T) {
				d := newDesk(t)
				words := d.joins("fay", home.Key{1})
				old := d.open("friends").shows(words)
				swap := func() {
					d.wick("friend", "remove", "fay")
					words = d.joins("fay", home.Key{2})
				}
				if d.meanwhile = swap; !late {
					d.meanwhile = nil
					swap()
				}
				now := old.press(button).shows(refused, words)
				if f := d.state().Friend("fay"); f == nil || !f.Unconfirmed {
					t.Fatalf("the second router is now %+v", f)
				}
				now.press(button).lacks(refused, "Is this")
			})
		}
	}
}

func TestTheCommandThatTheListPrintsConfirmsOnlyThoseWords(t *testing.T) {
	d := newDesk(t)
	d.joins("fay", home.Key{1})
	printed := regexp.MustCompile(`wick friend confirm fay --words "(.+)"`).FindStringSubmatch(d.wick("friend", "list"))
	if printed == nil {
		t.Fatal("the list prints no such command")
	}
	d.wick("friend", "remove", "fay")
	words := d.joins("fay", home.Key{2})
	if status, said := d.attempt("friend", "confirm", "fay", "--words", printed[1]); status != 1 || !d.state().Friend("fay").Unconfirmed {
		t.Error(status, said)
	}
	if d.wick("friend", "confirm", "fay", "--words", "“"+strings.ToUpper(strings.ReplaceAll(words, " ", ",\n"))+"”"); d.state().Friend("fay").Unconfirmed {
		t.Error("the right words confirm nobody")
	}
}

func TestAWaitingFirstFriendIsConfirmedOnThePage(t *testing.T) {
	d := newDesk(t)
	d.wick("invite", "hal")
	before := d.open("friends")
	words := d.arrives("hal", home.Key{1}, true)
	before.press("Withdraw").shows(refused, "Friends 1 waiting", "Is this hal?", words).press("The words are the same").shows("confirmed").lacks("Is this")
	if f := d.state().Friend("hal"); f == nil || f.Unconfirmed || f.Key != (home.Key{1}) {
		t.Errorf("hal is %+v", f)
	}
}

func TestAPenNameIsAllowedAloneAndCanBeTakenBack(t *testing.T) {
	d := newDesk(t)
	folder := d.publishes("essays/a.md", signedBy("[Pen Name, Real Legalname]"))
	page := d.open("sites").press("“Pen Name” is my pen name").lacks("“Pen Name” is").shows("a.md")
	if names := d.allowed(folder).Names; !slices.Equal(names, []string{"Pen Name"}) {
		t.Errorf("it allows %q", names)
	}
	if page.press("Hold back again"); len(d.allowed(folder).Names) > 0 {
		t.Error("the name is still allowed")
	}
}

func TestWhatIsReleasedForOneSiteStaysHeldBackInTheSiteAroundIt(t *testing.T) {
	d := newDesk(t)
	inner := d.publishes("all/essays/a.md", signedBy("Ada"))
	outer := d.publishes("all/b.txt", "")
	page := d.open("sites")
	page.press("Release").lacks(refused)
	page.press("That is my pen name").lacks(refused)
	d.wick("allow", "--name", "Nightjar", inner)
	if in, out := d.allowed(inner), d.allowed(outer); len(in.Files) != 1 || len(in.Names) != 2 || len(out.Files)+len(out.Names) > 0 {
		t.Errorf("the inner site allows %+v, and the outer %+v", in, out)
	}
}

func TestReleaseLetsOutNoMoreThanThePageHasShown(t *testing.T) {
	for name, edit := range map[string]func(*desk){
		"another name": func(d *desk) { d.write("essays/a.md", signedBy("Jo Real")) },
		"a folder": func(d *desk) {
			d.check(os.Remove(filepath.Join(d.top, "essays/a.md")))
			d.write("essays/a.md/b.md", signedBy("Ada Quill"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			folder := d.publishes("essays/a.md", signedBy("Ada Quill"))
			d.meanwhile = func() { edit(d) }
			now := d.open("sites").press("Release").shows(refused, "has changed")
			if files := d.allowed(folder).Files; len(files) > 0 {
				t.Fatalf("it allows %+v", files)
			}
			if now.press("Release"); len(d.allowed(folder).Files) != 1 {
				t.Error("what is shown now is not released either")
			}
		})
	}
}

func TestTheFolderThatIsClickedIsPublished(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("has no such names")
	}
	for _, name := range []string{"poems ", `Notes on "Ulysses"`, "a&b=c+d%20#?", "two\nlines", "linked"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.write("poems/private.txt", "")
			want := d.write(either(name == "linked", ".away", name)+"/meant.txt", "")
			if name == "linked" {
				d.check(os.Symlink(want, filepath.Join(d.top, name)))
			}
			d.choose(want).shows("meant.txt")
			d.choose(` "` + d.top + `" `).click(name + "/").shows("meant.txt").press("Publish this folder")
			if got := d.state().Folders(); len(got) != 1 || got[0].Folder != want {
				t.Errorf("it publishes %+v", got)
			}
		})
	}
}

func TestAFolderThatHasTakenTheListedOnesPlaceIsNotPublished(t *testing.T) {
	d := newDesk(t)
	folder := d.write("poems/moth.txt", "")
	page := d.choose(folder)
	d.check(os.RemoveAll(folder))
	d.check(os.Rename(d.write("diary/monday.txt", ""), folder))
	if page.press("Publish this folder").shows(refused); len(d.state().Blocks) > 0 {
		t.Error("the diary is published")
	}
}

func TestWhatWaitsForAFriendIsNeitherAFailureNorDone(t *testing.T) {
	d := newDesk(t)
	page := d.choose(d.write("essays/a.txt", "")).press("Publish this folder").shows("will be published once").lacks(refused, "Your site is published")
	if !strings.Contains(page.line(), d.state().Block("essays").Host()) {
		t.Errorf("the link is %q", page.line())
	}
	d.open("inbox").press("Open an inbox", "path", d.top+"/in").shows("will open once").lacks(refused)
}

func TestAButtonSaysThatWhatItAddsIsOnlyOnThisDisk(t *testing.T) {
	d := newDesk(t)
	d.publishes("essays/a.txt", "")
	d.open("sites").press("Give a link", "reader", "Ben").shows("only on this disk").lacks(refused)
}

func TestASiteThatWasTakenOffSaysSoAndComesBackWithItsLinks(t *testing.T) {
	d := newDesk(t)
	folder := d.publishes("essays/a.txt", "")
	live := d.open("sites").press("Give a link", "reader", "Ben")
	link := live.line()
	live.shows("open nothing until").press("Yes, take it off").shows("not published").lacks("Give a link")
	live.press("Give a link", "reader", "Cy").shows(refused)
	old := d.choose(folder)
	d.wick("link", "add", "essays", "cy")
	old.press("Put essays back").shows(refused)
	d.choose(folder).shows("that of ben", "that of cy").press("Put essays back").lacks(refused)
	if s := d.state(); len(s.Blocks) != 1 || len(s.Folders()) != 1 || s.Blocks[0].Links.Readers[0].Link.Host() != link {
		t.Errorf("the sites are %+v", s.Blocks)
	}
	d.open("sites").press("Yes, take it off").press("Yes, remove it").shows("Any folder can be a site")
}

func TestAnInboxComesBackOnlyAsAnInbox(t *testing.T) {
	d := newDesk(t)
	d.wick("inbox", d.top+"/in")
	host := d.state().Blocks[0].Host()
	d.open("sites").press("Yes, take it off")
	d.choose(d.write("diary/a.txt", "")).lacks("Put in back")
	if line := d.open("inbox").press("Open in again", "path", d.top+"/in").line(); !strings.Contains(line, host) {
		t.Errorf("its link is now %s", line)
	}
}

func TestAMovedInboxIsNotCalledEmptyAndCanBeRepaired(t *testing.T) {
	d := newDesk(t)
	d.wick("inbox", d.top+"/in")
	d.check(os.Rename(d.write("in/story.txt", ""), d.top+"/moved"))
	page := d.open("inbox").lacks("Nothing has come", "no files", "files lie in").shows("Nothing can be delivered")
	page.press("Receive there", "path", d.top+"/moved").shows("story.txt").lacks("Nothing can be delivered")
	if s := d.state(); len(s.Blocks) != 1 {
		t.Errorf("the sites are %+v", s.Blocks)
	}
}

func TestNoButtonActsOnASiteThatHasTakenTheShownOnesName(t *testing.T) {
	for _, button := range []string{"Give a link", "Revoke it for good", "Revoke it, and make another"} {
		t.Run(button, func(t *testing.T) {
			d := newDesk(t)
			d.publishes("essays/a.txt", "")
			d.wick("link", "add", "essays", "ben")
			old := d.open("sites")
			d.wick("site", "rename", "essays", "older")
			d.publishes("private/essays/a.txt", "")
			d.wick("link", "add", "essays", "ben")
			before := d.wick("link", "list")
			if old.press(button, either(button == "Give a link", "reader", "other"), "cy").shows(refused); d.wick("link", "list") != before {
				t.Error("links have changed")
			}
		})
	}
}

func TestAnOldPageUndoesNothingThatCameAfterIt(t *testing.T) {
	d := newDesk(t)
	d.publishes("essays/a.txt", "")
	d.wick("link", "add", "essays", "ben")
	old := d.open("sites")
	old.press("Revoke it for good").press("Give a link", "reader", "ben").press("Revoke it, and make another")
	d.wick("publish", d.write("poems/a.txt", ""), "--as", "essays")
	before := d.wick("link", "list") + d.wick("site", "list")
	for _, button := range []string{"Revoke it for good", "Revoke it, and make another", "Yes, take it off"} {
		old.press(button).shows(refused)
	}
	if now := d.wick("link", "list") + d.wick("site", "list"); now != before {
		t.Errorf("%s has become %s", before, now)
	}
}

func TestRenamingDoesNotFollowASiteAgain(t *testing.T) {
	d := newDesk(t)
	d.wick("follow", pastedLink.Host())
	old := d.open("")
	d.wick("unfollow", pastedLink.Host())
	if old.press("Save the name", "as", "Essays").shows(refused); len(d.state().Subscriptions) > 0 {
		t.Error("it is followed again")
	}
}

func TestRemovingAFriendTellsOfTheirLinks(t *testing.T) {
	d := newDesk(t)
	d.publishes("essays/a.txt", "")
	d.wick("link", "add", "essays", "Ben")
	d.joins("ben", home.Key{1})
	d.open("friends").shows("has one to essays").press("Yes, remove").shows("ben still has a link to essays", "until you revoke it")
}

func TestTwoPeopleOfOneNameShareNeitherALinkNorAnInvitation(t *testing.T) {
	d := newDesk(t)
	d.publishes("essays/a.txt", "")
	d.open("sites").press("Give a link", "reader", "Ben").press("Give a link", "reader", "BEN").shows(refused, "already").lacks("that reader alone")
	var said strings.Builder
	atTerminal := rootCommand(&app{out: &said, progress: &said, typed: make(chan string)})
	atTerminal.SetArgs([]string{"--dir", d.dir.Path(""), "link", "add", "essays", "BEN"})
	if d.check(atTerminal.ExecuteContext(t.Context())); !strings.Contains(said.String(), "has already") {
		t.Error(said.String())
	}
	page := d.open("friends").press("Make an invitation", "name", "Ben")
	first := d.state().Invitation("ben").Secret
	if page.press("Make an invitation", "name", "BEN").shows(refused); d.state().Invitation("ben").Secret != first {
		t.Error("the first invitation has ended")
	}
}

func TestGoingBackShowsNothingThatHasStoppedBeingSo(t *testing.T) {
	d := newDesk(t)
	published := d.open("choose?at=" + url.QueryEscape(d.write("essays/a.txt", ""))).press("Publish this folder")
	given, invited := published.press("Give a link", "reader", "ben"), d.open("friends").press("Make an invitation", "name", "cy")
	for _, c := range []struct {
		page tab
		undo []string
	}{{given, []string{"link", "remove", "essays", "ben"}}, {published, []string{"unpublish", "essays"}}, {invited, []string{"friend", "remove", "cy"}}} {
		d.open(c.page.address).shows(c.page.line())
		d.wick(c.undo...)
		d.open(c.page.address).lacks(c.page.line()).shows("no longer works")
	}
	d.joins("fay", home.Key{1})
	d.open(d.open("friends").press("The words are the same").shows("is confirmed").address).lacks("is confirmed")
}

func TestBothFormsOfALinkAreOneSiteToItsReader(t *testing.T) {
	d := newDesk(t)
	for _, forms := range [][2]string{{pastedLink.ShortHost(), pastedLink.Host()}, {pastedLink.Host(), pastedLink.ShortHost()}} {
		for _, form := range forms {
			d.wick("follow", form)
			d.wick("nickname", "add", "library", form)
		}
		if followed := d.state().Subscriptions; len(followed) != 1 || followed[0].Host != forms[0] {
			t.Fatalf("it follows %v", followed)
		}
		d.wick("unfollow", forms[1])
		d.wick("nickname", "remove", "library")
	}
}

func TestThePageSaysThatALinkWhichItListsMayBeRevoked(t *testing.T) {
	const doubt = "may have been revoked"
	d := newDesk(t)
	d.open("sites").lacks(doubt)
	d.publishes("essays/a.txt", "")
	d.open("inbox").lacks(doubt).press("Open an inbox", "path", filepath.Join(d.top, "inbox")).shows(doubt)
	d.open("sites").shows(doubt)
}
