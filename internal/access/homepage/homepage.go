// Package homepage is the page at which a member's browser starts: what is new, and buttons for the everyday commands.
//
// Its path is a secret, which keeps out other users of the machine and all other pages. Nothing is admitted by a cookie
// or by its origin, so a request that another page causes has no authority. It has no script. See journal/home-page.md.
package homepage

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"html/template"
	"net/http"
	"strings"
	"sync"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/news"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/member/home"
)

//go:embed *.html style.css flame.svg
var files embed.FS

// A Member is whom the page is for.
type Member struct {
	Dir     *home.Dir
	News    *news.Reader
	Examine func(context.Context) doctor.Report
	// HeldBack returns the files that a published folder keeps from its readers.
	HeldBack func(home.Service) []folder.Telling
	Run      func(context.Context, Command) Result
	// OrdinaryBrowser says that the browser would give a link to the provider's name server, so that none may be clicked.
	OrdinaryBrowser bool
	// Fleeting says that the router ends with the browser, since no service runs it.
	Fleeting bool
}

// A Command is one of wick's.
type Command struct {
	Args  []string
	Input string
	// Premise refuses a state that is not the one which the member saw. The command asks it under the lock of its change.
	Premise func(*home.State) error
}

// A Result is how a Command has ended.
type Result struct {
	Out, Said string
	Names     []string // of files and people, as Out and Said have them
	Err       error
	Unsaved   bool // the change holds, but no friend has stored it, and any Err says just that
	Later     bool // the router goes on trying, and Err says why it has not yet succeeded
}

// Page answers the browser.
type Page struct {
	member    Member
	top       string
	token     string // of the forms, so that a picture of the address bar lets nobody press a button
	templates *template.Template

	mu       sync.Mutex
	outcomes []*outcome
	presses  map[string]*press // by their forms
}

// New returns the page whose path is /secret/.
func New(member Member, secret string) *Page {
	if member.Dir != nil { // a newcomer has none
		outbox.SweepStaged(member.Dir.Path(""))
	}
	p := &Page{member: member, top: "/" + secret + "/", token: rand.Text(), presses: map[string]*press{}}
	p.templates = template.Must(template.New("").Funcs(p.functions()).ParseFS(files, "*.html"))
	return p
}

var headers = map[string]string{
	"Content-Security-Policy":      "default-src 'none'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'self' http://*.wick:*; frame-ancestors 'none'",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
	"Cache-Control":                "no-store",
}

func (p *Page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch name, handled := p.admit(w, r); {
	case handled:
	case r.Method == http.MethodPost && name == "upload":
		p.upload(w, r)
	case r.Method == http.MethodPost:
		p.act(w, r, name)
	default:
		p.show(w, r, name)
	}
}

// admit turns away a stranger, and answers what is the same for every member. Otherwise it returns the name of a page or a button.
func (p *Page) admit(w http.ResponseWriter, r *http.Request) (name string, handled bool) {
	for name, value := range headers {
		w.Header().Set(name, value)
	}
	cut := strings.LastIndex(r.URL.Path, "/") + 1
	switch top, name := r.URL.Path[:cut], r.URL.Path[cut:]; {
	case !same(top, p.top):
		http.Error(w, "Your home page has a new address each time that it starts. Press the browser's Home button or Alt+Home, or open wick again.", http.StatusNotFound)
	case r.Method == http.MethodPost && name != "upload" && !same(pagesPart(r.PostFormValue("token")), p.token):
		http.Error(w, outOfDate, http.StatusForbidden)
	case name == "style.css", name == "flame.svg":
		http.ServeFileFS(w, r, files, name)
	default:
		return name, false
	}
	return "", true
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
