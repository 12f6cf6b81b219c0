package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// terminalTalk is what no page may say.
var terminalTalk = regexp.MustCompile(`(?i)"wick |\s--[a-z]|\bports?\b|\bclaim|\bcommand|mat2`)

// checkWords are drawn at random, as a phrase's are, from a list that has "claim".
var checkWords = regexp.MustCompile(`(?i)check words(?: are)?:(?: [a-z]+){8}`)

// settles returns the page once its button's work has ended, and expects texts there.
func (d desk) settles(texts ...string) string {
	d.w.Helper()
	d.Await(`String(document.querySelector(".outcome h2")?.textContent.endsWith("…"))`, "false")
	return d.says(texts...)
}

func (d desk) says(texts ...string) string {
	d.w.Helper()
	page := d.Shows(texts...)
	prose := strings.Replace(page, d.Value(`document.querySelector(".phrase")?.textContent ?? ""`), "", 1)
	if talk := terminalTalk.FindString(checkWords.ReplaceAllString(prose, "")); talk != "" {
		d.w.Errorf("the page says %q:\n%s", talk, page)
	}
	if over := d.Value("document.documentElement.scrollWidth - document.documentElement.clientWidth"); over != "0" && !strings.HasPrefix(over, "-") {
		d.w.Errorf("the page is %s pixels too wide:\n%s", over, page)
	}
	return page
}

func TestAWriterNeedsNoCommandAfterTheFirstStart(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		w := newWorld(t, 3, [][2]int{{0, 1}})
		ada, editor, top := w.mesh[0], w.mesh[1], w.TempDir()
		writer := w.mesh[2]
		writer.Kill()
		w.check(os.RemoveAll(writer.Dir))
		d := w.openWith(writer, kind, "Join", "open", "--listen", "127.0.0.1:0", "--proxy", "127.0.0.1:0")
		d.picture("join")
		d.joins(ada, editor)

		document, err := os.ReadFile("../internal/access/manuscript/testdata/libreoffice.docx")
		w.check(err)
		folder := filepath.Join(top, "essays")
		w.write(folder+"/Salt by Joanna Realname.docx", string(document))
		host := d.publishesADocument(folder, editor)
		d.addsASecondRouter(ada)
		d.putsTheKeysOnPaper()
		d.sendsADocument(folder, editor)
		if now, _ := os.ReadFile(folder + "/Salt by Joanna Realname.docx"); !bytes.Equal(now, document) {
			t.Error("her document has changed")
		}
		d.Press("Router")
		d.says("ada", "editor")
		d.Submit("Search what", host)
		d.Await("document.title", "Contents")
		d.picture("contents")
		d.Press("A Theory of Salt Water")
		d.Await("document.title", "A Theory of Salt Water")
		d.picture("essay")
		d.Press("← Front page")
	})
}

func (d desk) joins(first, second *localmesh.Router) {
	d.Type("The invitation", "Hello")
	d.Submit("Your friend's name", "Ada")
	d.says("did not work")
	if _, err := os.Stat(d.own.Dir + "/identity.json"); err == nil {
		d.w.Error("a router was made with no invitation")
	}
	for _, friend := range []*localmesh.Router{first, second} {
		name := map[bool]string{true: "Ada", false: "Editor"}[friend == first]
		d.paste("invitation", "Dear Jo,\n\n"+d.w.run(friend, "invite", "jo")+"\n\nYours")
		d.paste("name", "")
		d.Submit("Your friend's name", name)
		d.settles("You have joined", "check words")
		d.w.run(friend, "friend", "confirm", "jo")
	}
	d.picture("joined")
}

// paste fills the last field of a name.
func (d desk) paste(name, text string) {
	d.Value(`[...document.getElementsByName("` + name + `")].at(-1).value = ` + "`" + text + "`")
}

func (d desk) publishesADocument(folder string, reader *localmesh.Router) (host string) {
	d.Press("Your sites")
	d.Press("Publish a folder")
	d.Submit("The folder's path", folder)
	d.Press("Publish this folder")
	d.says("Your site is published")
	host = hostIn(d.line())
	d.picture("published")
	for !strings.Contains(d.says(), "Make a page of it") {
		d.Press("Your sites")
	}
	d.Press("Make a page of")
	d.says("Written by [name removed]", "comments")
	d.picture("draft")
	d.Press("Publish this page")
	d.says("Readers get its page, Salt.md")
	if waiting := d.Value(`"[" + (document.querySelector(".badge")?.textContent ?? "") + "]"`); waiting != "[]" {
		d.w.Errorf("the document still waits: %s", waiting)
	}
	text, err := os.ReadFile(folder + "/Salt.md")
	d.w.check(err)
	d.w.namesNobody(text)
	d.w.reads(reader, host, "Salt.md", string(text))
	for _, path := range []string{"", ".wick/list", ".wick/feed"} {
		got, err := reader.Get(d.w.ctx, "http", "http://"+host+"/"+path)
		d.w.check(err)
		d.w.namesNobody(got)
	}
	return host
}

func (w *world) namesNobody(text []byte) {
	w.Helper()
	if !bytes.Contains(text, []byte("Salt")) || regexp.MustCompile(`(?i)joanna|realname|edith`).Match(text) {
		w.Errorf("what leaves is\n%s", text)
	}
}

// addsASecondRouter also makes the writer's a second router of that friend's site.
func (d desk) addsASecondRouter(friend *localmesh.Router) {
	w := d.w
	d.Type("Add a second router", "\n")
	d.Submit("Your name for that computer", "Attic")
	d.says("is ready")
	w.run(friend, "second-router", "join", d.line(), w.TempDir())
	folder := filepath.Join(w.TempDir(), "poems")
	w.write(folder+"/moth.txt", "A moth")
	w.run(friend, "publish", folder)
	d.Press("Your sites")
	d.Type("Be a second router", "\n")
	d.paste("invitation", w.run(friend, "second-router", "invite", "poems"))
	d.paste("path", filepath.Join(w.TempDir(), "poems"))
	d.Press("Serve that site")
	d.settles("is a second router of that site", "attic")
	d.picture("second")
	d.Type("Stop serving poems", "\n")
	d.Press("Yes, stop serving it")
	d.says("no longer serves that site")
}

func (d desk) putsTheKeysOnPaper() {
	d.Press("Put the keys on paper")
	d.Press("Show the words")
	d.says("Copy this onto paper")
	d.picture("keys")
	words := d.Value(`document.querySelector(".phrase").textContent`)
	d.paste("words", "wrong words")
	d.Press("Take the keys off")
	d.says("did not work")
	d.paste("words", words)
	d.Press("Take the keys off")
	d.says("Your keys are not on this computer")
}

func (d desk) sendsADocument(folder string, editor *localmesh.Router) {
	inbox := filepath.Join(d.w.TempDir(), "inbox")
	link := d.w.run(editor, "inbox", inbox)
	d.Press("Inbox")
	d.Press("Send a file")
	d.Submit("The folder's path", folder)
	d.Press("Salt by Joanna")
	d.says("names an author")
	d.picture("send")
	d.Press("Make a page of it")
	d.Submit("The link of their inbox", link)
	d.settles("Your page is delivered")
	d.picture("sent")
	text, err := os.ReadFile(inbox + "/Salt.md")
	d.w.check(err)
	d.w.namesNobody(text)
}
