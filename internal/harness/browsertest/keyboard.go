package browsertest

import (
	"errors"
	"strings"
	"time"
)

// mostStops is more than the Tab key makes on any page of a test.
const mostStops = 100

func pause() { time.Sleep(25 * time.Millisecond) }

// Await returns the value of a script, once the page has loaded and that has a text in it.
func (tab *Tab) Await(script, text string) string {
	tab.t.Helper()
	for last := ""; ; pause() {
		value, err := tab.evaluate(`document.readyState == "complete" && !window.left ? "=" + await (` + script + `) : ""`)
		if _, refused := errors.AsType[refusal](err); err != nil && !refused { // one page is giving way to the next
			tab.t.Fatalf("no %q in %s, which was %s: %v", text, script, last, err)
		}
		last = value
		if value != "" && strings.Contains(value[1:], text) {
			return value[1:]
		}
	}
}

// Value is Await for any value.
func (tab *Tab) Value(script string) string {
	tab.t.Helper()
	return tab.Await(script, "")
}

// Shows expects texts on the page once that has loaded, and returns all that it says.
func (tab *Tab) Shows(texts ...string) string {
	tab.t.Helper()
	page := tab.Value("document.body.textContent")
	for _, text := range texts {
		if !strings.Contains(page, text) {
			tab.t.Fatalf("no %q in\n%s", text, page)
		}
	}
	return page
}

// Reach presses the Tab key, from the top of the page to the first thing whose label starts with a text.
func (tab *Tab) Reach(label string) {
	tab.t.Helper()
	const focused = `(e => e.ariaLabel || (e.labels?.[0] ?? e).textContent)(document.activeElement).trim()`
	tab.Value(`document.querySelector("a, button, input").focus()`)
	for range mostStops {
		if strings.HasPrefix(tab.Value(focused), label) {
			return
		}
		tab.press('\t')
	}
	tab.t.Fatalf("the Tab key does not reach %q in\n%s", label, tab.Shows())
}

// Type reaches something, and presses keys there.
func (tab *Tab) Type(label, keys string) {
	tab.t.Helper()
	tab.Reach(label)
	for _, key := range keys {
		tab.press(key)
	}
}

// Submit is Type followed by the Enter key, which must lead to another page.
func (tab *Tab) Submit(label, keys string) {
	tab.t.Helper()
	tab.Type(label, keys)
	tab.Value("window.left = true")
	tab.press('\n')
	// The focus is placed when the page is first drawn.
	tab.Value("new Promise(requestAnimationFrame)")
}

// Press is Submit for a link or a button.
func (tab *Tab) Press(label string) {
	tab.t.Helper()
	tab.Submit(label, "")
}
