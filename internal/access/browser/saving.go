package browser

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// When Chromium saves a page, it asks for the page's parts with neither the pass nor the mark. It asks in just the same way
// for what another site's saved page or certificate names. So the extension tells the gate which page is being saved,
// and only that page's alias takes such requests, and only meanwhile. See journal/bugs/saved-page-lacks-its-pictures.md.

const (
	// savingPath is at homeHost.
	savingPath = "/saving"
	// newsWithin is how long a request waits for that news, which the extension may have to wake up for.
	newsWithin = 5 * time.Second
	// longestSave ends a save whose end has not been told.
	longestSave = 10 * time.Minute
)

// savingScript is all the extension's code. It tells of each page that is being saved, and first of its own start.
const savingScript = `const tell = (id, page) => fetch("http://` + homeHost + savingPath + `", {method: "POST", body: new URLSearchParams({id, page})});
const isSave = item => item.state == "in_progress" && /html/.test(item.mime);
let told = tell("", "");
const look = id => told = told.catch(String).then(() => chrome.downloads.search({id})).then(([item]) => tell(id, item && isSave(item) ? item.url : ""));
chrome.downloads.onCreated.addListener(item => look(item.id));
chrome.downloads.onChanged.addListener(change => change.state && look(change.id));
`

// savings has the pages that the browser is saving.
type savings struct {
	mu      sync.Mutex
	under   map[string]saving // by the browser's number for each
	changed chan struct{}     // nil until the extension has spoken
}

type saving struct {
	page  string
	since time.Time
}

// hear takes the extension's news. No page can claim its origin.
func (ss *savings) hear(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost || !strings.HasPrefix(r.Header.Get("Origin"), "chrome-extension://") {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	id, page := r.PostFormValue("id"), r.PostFormValue("page")
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.changed != nil {
		close(ss.changed)
	} else {
		ss.under = map[string]saving{}
	}
	ss.changed = make(chan struct{})
	if delete(ss.under, id); page != "" && len(ss.under) < mostVisits {
		ss.under[id] = saving{page, time.Now()}
	}
	w.WriteHeader(http.StatusNoContent)
}

// admits reports whether a request is for a page that is being saved. Its wait does not depend on whether the alias is known.
func (ss *savings) admits(r *http.Request, alias string) bool {
	if !isBare(r) {
		return false
	}
	ctx, cancel := context.WithTimeout(r.Context(), newsWithin)
	defer cancel()
	for {
		isSaved, changed := ss.has(alias)
		if isSaved || changed == nil {
			return isSaved
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (ss *savings) has(alias string) (_ bool, changed <-chan struct{}) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.under {
		if isUnder(alias, s.page) && time.Since(s.since) < longestSave {
			return true, ss.changed
		}
	}
	return false, ss.changed
}

// isBare reports whether a request is the browser's own, and no page's.
func isBare(r *http.Request) bool {
	return r.Method == http.MethodGet && !slices.ContainsFunc([]string{"Accept", "Origin", "Upgrade-Insecure-Requests", "Upgrade"}, func(name string) bool { return r.Header[name] != nil })
}
