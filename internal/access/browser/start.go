package browser

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
)

// startArgs returns the user's own arguments, and the page to open.
func (s Session) startArgs(profile string, g *gate) (args []string, err error) {
	start := cmp.Or(s.Link, s.home)
	if start == "" {
		return s.Args, nil
	}
	if s.showsOnePage() {
		start = g.leadTo(start)
	} else {
		start, err = writeStartPage(profile, start)
	}
	return append(slices.Clone(s.Args), start), err
}

// A detour is a path of the gate's own that redirects to the first page.
type detour struct{ path, to string }

// leadTo returns an address that shows nothing of a link, for a browser that would end at the page of writeStartPage.
func (g *gate) leadTo(link string) string {
	d := &detour{"/" + rand.Text(), link}
	g.start.Store(d)
	return "http://" + homeHost + d.path
}

var onePage = regexp.MustCompile(`^--?(screenshot|dump-dom|print-to-pdf)`)

// showsOnePage reports whether the browser is to record its first page and end.
func (s Session) showsOnePage() bool { return slices.ContainsFunc(s.Args, onePage.MatchString) }

// writeStartPage returns a private file that leads to a link, since every user can read a program's arguments.
// And Chromium may never open a first page that needs the network while it loads an extension.
func writeStartPage(profile, link string) (string, error) {
	quoted, _ := json.Marshal(link) // which also escapes HTML
	page, err := os.CreateTemp(profile, "start-*.html")
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(page, "<!doctype html><meta charset=utf-8><script>location.replace(%s)</script>\n", quoted)
	return page.Name(), errors.Join(err, page.Close())
}
