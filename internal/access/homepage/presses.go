package homepage

import (
	"crypto/sha256"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A double click sends one form twice, and the browser shows only the second answer. So each form on a page has a token of
// its own, and a form that comes again is led to the outcome of its first coming.

const (
	// formMark parts the page's token from the form's own.
	formMark = "."
	// secondClickWithin counts from the first press's end. After it, the outcome may no longer be true.
	secondClickWithin = 5 * time.Second
)

// A press is a form that has been sent. Its other fields are set once done is closed.
type press struct {
	done    chan struct{}
	back    string
	left    []string // what its subjects were afterwards
	endedAt time.Time
}

func pagesPart(token string) string {
	part, _, _ := strings.Cut(token, formMark)
	return part
}

// once returns the address that start has returned for this very form, and calls it only if there is none.
func (p *Page) once(name string, form url.Values, start func() string) string {
	if !strings.Contains(form.Get("token"), formMark) {
		return start()
	}
	sum := sha256.Sum256([]byte(name + "?" + form.Encode())) // a form may have the recovery phrase
	pressed, isFirst := p.notePress(string(sum[:]))
	if !isFirst {
		if <-pressed.done; !slices.Equal(pressed.left, p.subjectsNow(name, form)) { // something else has happened since
			return start()
		}
		p.showAgain(pressed.back)
		return pressed.back
	}
	defer close(pressed.done)
	back := start()
	left := p.subjectsNow(name, form)
	p.mu.Lock()
	defer p.mu.Unlock()
	pressed.back, pressed.left, pressed.endedAt = back, left, time.Now()
	return back
}

func (p *Page) subjectsNow(name string, form url.Values) (digests []string) {
	if state, err := p.member.Dir.State(); err == nil { // the button reports that
		for _, sub := range buttons[name].subjects {
			digests = append(digests, sub.digest(state, form))
		}
	}
	return digests
}

func (p *Page) notePress(key string) (_ *press, isFirst bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.presses, func(_ string, earlier *press) bool {
		return !earlier.endedAt.IsZero() && time.Since(earlier.endedAt) > secondClickWithin
	})
	if earlier := p.presses[key]; earlier != nil {
		return earlier, false
	}
	p.presses[key] = &press{done: make(chan struct{})}
	return p.presses[key], true
}

// showAgain is for an outcome whose page the second click may have broken off.
func (p *Page) showAgain(back string) {
	_, query, _ := strings.Cut(back, "?")
	values, _ := url.ParseQuery(query) // start has written it
	p.mu.Lock()
	defer p.mu.Unlock()
	if n, err := strconv.Atoi(values.Get("done")); err == nil {
		p.outcomes[n-1].seen = false
	}
}
