package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/homepage"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// A desk is a member with a home page and the real commands, whose router is stopped.
type desk struct {
	*testing.T
	dir  *home.Dir
	top  string // holds the member's folders
	page http.Handler
	// meanwhile runs once, between the page's own check of a button and the command.
	meanwhile func()
}

func newDesk(t *testing.T) *desk {
	long.Test(t) // a command gives a stopped router a second to start
	t.Parallel()
	settings := config.Default()
	settings.PublicAddresses = []string{"127.0.0.1:9"}
	dir, err := home.Create(t.TempDir(), settings)
	d := &desk{T: t, dir: dir}
	d.check(err)
	d.top, err = filepath.EvalSymlinks(t.TempDir())
	d.check(err)
	member := (&app{path: dir.Path("")}).member(dir)
	examine, run := member.Examine, member.Run
	member.Examine = func(ctx context.Context) doctor.Report {
		report := examine(ctx)
		for i := range report.Blocks { // as a running router says, so that the page looks for such files
			report.Blocks[i].Services = []control.Service{{Telling: control.Telling{HeldBack: control.TellingFiles{Count: 1}}}}
		}
		return report
	}
	member.Run = func(ctx context.Context, c homepage.Command) homepage.Result {
		if now := d.meanwhile; now != nil {
			d.meanwhile = nil
			now()
		}
		return run(ctx, c)
	}
	d.page = homepage.New(member, "S")
	return d
}

func (d *desk) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// attempt returns a command's status and all that it prints.
func (d *desk) attempt(args ...string) (int, string) {
	var said strings.Builder
	return Run(d.Context(), nil, &said, &said, append([]string{"--dir", d.dir.Path("")}, args...)), said.String()
}

func (d *desk) wick(args ...string) string {
	d.Helper()
	status, said := d.attempt(args...)
	if status != 0 && status != exitUnsaved {
		d.Fatal(args, said)
	}
	return said
}

func (d *desk) state() *home.State {
	state, err := d.dir.State()
	d.check(err)
	return state
}

// write returns the file's folder.
func (d *desk) write(name, text string) string {
	path := filepath.Join(d.top, name)
	d.check(os.MkdirAll(filepath.Dir(path), 0o700))
	d.check(os.WriteFile(path, []byte(text), 0o600))
	return filepath.Dir(path)
}

// A tab keeps the page that it has loaded, however old that grows.
type tab struct {
	*desk
	address string
	*html.Node
}

func (d *desk) open(address string) tab {
	reply := httptest.NewRecorder()
	d.page.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/S/"+address, nil))
	root, err := html.Parse(reply.Body)
	d.check(err)
	return tab{d, address, root}
}

func textOf(n *html.Node) (text string) {
	for inner := range n.Descendants() {
		if inner.Type == html.TextNode {
			text += inner.Data
		}
	}
	return text
}

func attributeOf(n *html.Node, name string) string {
	if i := slices.IndexFunc(n.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
		return n.Attr[i].Val
	}
	return ""
}

func (t tab) find(tag, text string) *html.Node {
	t.Helper()
	for n := range t.Descendants() {
		if n.Type == html.ElementNode && n.Data == tag && strings.HasPrefix(textOf(n), text) {
			return n
		}
	}
	t.Fatalf("no %s %q in\n%s", tag, text, textOf(t.Node))
	return nil
}

func (t tab) click(text string) tab {
	t.Helper()
	return t.open(attributeOf(t.find("a", text), "href"))
}

// press sends a button's form, with pairs of a field and what is typed there.
func (t tab) press(text string, typed ...string) tab {
	t.Helper()
	button := t.find("button", text)
	form, fields := button, url.Values{}
	for form.Data != "form" {
		form = form.Parent
	}
	for n := range form.Descendants() {
		if n.Data == "input" && attributeOf(n, "type") != "checkbox" {
			fields.Set(attributeOf(n, "name"), attributeOf(n, "value"))
		}
	}
	for pair := range slices.Chunk(typed, 2) {
		fields.Set(pair[0], pair[1])
	}
	action := attributeOf(button, "formaction")
	if action == "" {
		action = attributeOf(form, "action")
	}
	if attributeOf(form, "method") != "post" {
		return t.open(action + "?" + fields.Encode())
	}
	reply, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/S/"+action, strings.NewReader(fields.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	t.page.ServeHTTP(reply, request)
	return t.open(strings.TrimPrefix(reply.Header().Get("Location"), "/S/"))
}

func (t tab) line() string { return textOf(t.find("textarea", "")) }

func (t tab) shows(texts ...string) tab {
	t.Helper()
	return t.expect(true, texts)
}

func (t tab) lacks(texts ...string) tab {
	t.Helper()
	return t.expect(false, texts)
}

func (t tab) expect(there bool, texts []string) tab {
	t.Helper()
	for _, text := range texts {
		if page := textOf(t.Node); strings.Contains(page, text) != there {
			t.Errorf("%q is %s the page:\n%s", text, either(there, "not on", "on"), page)
		}
	}
	return t
}
