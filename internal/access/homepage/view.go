package homepage

import (
	"crypto/rand"
	"html/template"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/manuscript"
)

// pages are the templates and titles, by their paths.
var pages = map[string]struct{ file, title string }{
	"":        {"reading.html", "Reading"},
	"search":  {"search.html", "Search"},
	"sites":   {"sites.html", "Your sites"},
	"choose":  {"choose.html", "Choose"},
	"send":    {"send.html", "Send a file"},
	"upload":  {"upload.html", "Send a file"},
	"draft":   {"draft.html", "A page of your document"},
	"keys":    {"keys.html", "Your keys"},
	"inbox":   {"inbox.html", "Inbox"},
	"friends": {"friends.html", "Friends"},
	"router":  {"router.html", "Router"},
}

// A view is what the templates see of one request.
type view struct {
	Name, Title string
	Report      doctor.Report
	Outcome     *outcome
	// These are known once the followed sites have been asked.
	Silent          []shelf
	Answered, Found bool

	member  Member
	request *http.Request
	flush   func() error
}

func (p *Page) show(w http.ResponseWriter, r *http.Request, name string) {
	page, known := pages[name]
	if !known {
		http.NotFound(w, r)
		return
	}
	if link, typed := typedLink(r.FormValue("q")); typed && !p.member.OrdinaryBrowser {
		http.Redirect(w, r, link, http.StatusSeeOther)
		return
	}
	// Chromium keeps even a no-store page for the Back button, until a cookie changes. This one is never read.
	http.SetCookie(w, &http.Cookie{Name: "wick-page", Value: rand.Text(), Path: "/", MaxAge: 1, HttpOnly: true, SameSite: http.SameSiteStrictMode})
	report := p.member.Examine(r.Context())
	v := &view{
		Name: name, Title: page.title, Report: report, Outcome: p.recall(r.Form, report.State),
		member: p.member, request: r, flush: http.NewResponseController(w).Flush,
	}
	if v.Outcome != nil && v.Outcome.Busy && r.Form.Has("done") {
		w.Header().Set("Refresh", "2")
	}
	p.render(w, page.file, v)
}

func (p *Page) render(w http.ResponseWriter, file string, data any) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	if p.templates.ExecuteTemplate(w, file, data) != nil {
		panic(http.ErrAbortHandler) // half a page must not look whole
	}
}

func (p *Page) functions() template.FuncMap {
	return template.FuncMap{
		"token":     func() string { return p.token + formMark + rand.Text() },
		"clickable": func() bool { return !p.member.OrdinaryBrowser },
		"list":      func(items ...any) []any { return items },
		"size":      folder.Size,
		"volume":    func(bytes uint64) string { return folder.Size(int64(bytes)) },
		"document":  manuscript.Takes,
		"join":      filepath.Join,
		"tunnel":    doctor.Tunnel,
	}
}

// Field returns one of the query's.
func (v *view) Field(name string) string { return v.request.FormValue(name) }

// TypedLink returns the link that has been pasted into the search box, if it is one.
func (v *view) TypedLink() string {
	if link, typed := typedLink(v.Field("q")); typed {
		return link
	}
	return ""
}

// InFirefox reports whether the address bar searches only once the member has chosen that.
func (v *view) InFirefox() bool {
	return !v.member.OrdinaryBrowser && strings.Contains(v.request.UserAgent(), "Firefox/")
}

// Current reports whether the router knows of each revocation that the mesh has.
func (v *view) Current() bool { return v.Report.CaughtUp && v.Report.FriendUp() }

// Fleeting reports whether the router ends with the browser.
func (v *view) Fleeting() bool { return v.member.Fleeting }

func first[T any](items []T, matches func(T) bool) *T {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return &items[i]
	}
	return nil
}
