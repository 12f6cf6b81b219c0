package homepage

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// An outcome is shown after a button has been pressed. The browser's history leads back to it, and by then it may be untrue.
// So it is shown once, and only a line that is to be copied is shown again, for as long as that works.
type outcome struct {
	Heading, Notes      string
	Failed, Waits       bool
	Busy                bool // the command is still at work
	Label, Line, Secret string
	Typed               map[string]string

	late   bool                   // it has ended after its button's page was shown, so the next page shows it
	stands func(*home.State) bool // whether the line still works
	seen   bool
}

func failure(said string, err error, names ...string) outcome {
	return outcome{Heading: "That did not work", Notes: strings.TrimSpace(plain(said, names...) + "\n" + sentence(err.Error(), names...)), Failed: true}
}

// standing returns the test of a line that has just been printed: a link to a site, or else the invitation for a guest.
func standing(now *home.State, line, guest string) func(*home.State) bool {
	if _, err := card.ParseInvitation(line); err == nil { // for a second router, whose button gives it again
		return nil
	}
	name, _ := naming.Clean("friend", guest) // only an invitation has a guest
	if i := now.Invitation(name); i != nil {
		secret := i.Secret
		return func(s *home.State) bool {
			return slices.ContainsFunc(s.Invitations, func(i home.Invitation) bool { return i.Secret == secret })
		}
	}
	return func(s *home.State) bool {
		return slices.ContainsFunc(s.Blocks, func(b home.Block) bool {
			opens := func(r home.Reader) bool { return !r.Paused && strings.Contains(line, r.Link.Host()) }
			return b.Standing == home.Held && len(b.Services) > 0 && (strings.Contains(line, b.Host()) || slices.ContainsFunc(b.Links.Readers, opens))
		})
	}
}

// isSaved reports whether a friend has the claim of the site with a main link.
func isSaved(report doctor.Report, link string) bool {
	return slices.ContainsFunc(report.Blocks, func(b control.Block) bool { return b.Saved && strings.Contains(link, b.Host) })
}

// remember returns the query that shows an outcome.
func (p *Page) remember(o outcome) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outcomes = append(p.outcomes, &o)
	return fmt.Sprint("?done=", len(p.outcomes))
}

// patience is how long a button that may take long keeps the browser waiting.
const patience = 3 * time.Second

// await is remember for a command that has yet to run. It may return before that has ended.
func (p *Page) await(meantime string, run func() outcome) string {
	p.mu.Lock()
	o, ended := &outcome{Heading: meantime + "…", Notes: "You may go to another of these pages meanwhile, but leave the browser open.", Waits: true, Busy: true}, make(chan struct{})
	p.outcomes = append(p.outcomes, o)
	query := fmt.Sprint("?done=", len(p.outcomes))
	p.mu.Unlock()
	go func() {
		defer close(ended)
		result := run()
		p.mu.Lock()
		defer p.mu.Unlock()
		*o, o.late = result, true
	}()
	select {
	case <-ended:
	case <-time.After(patience):
	}
	return query
}

func (p *Page) recall(query url.Values, s *home.State) *outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, _ := strconv.Atoi(query.Get("done"))
	if n == 0 {
		n = 1 + slices.IndexFunc(p.outcomes, func(o *outcome) bool { return o.late && !o.seen })
	}
	if n < 1 || n > len(p.outcomes) {
		return nil
	}
	o := *p.outcomes[n-1]
	p.outcomes[n-1].seen, p.outcomes[n-1].Secret = !o.Busy, ""
	switch {
	case !o.seen:
		return &o
	case o.Line == "", o.stands == nil:
		return nil
	case o.stands(s):
		return &outcome{Heading: "This was made earlier", Label: o.Label, Line: o.Line}
	}
	return &outcome{Heading: "What was shown here no longer works", Waits: true}
}
