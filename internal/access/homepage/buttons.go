package homepage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/control"
)

// A button runs a command. Its form's fields have the names of that command's flags and arguments.
type button struct {
	command, flags, arguments string
	back                      string // the page that shows the outcome
	done                      string
	prints                    string // what the command's last line is, if that is to be copied
	prepare                   func(context.Context, Member, url.Values) error
}

var buttons = map[string]button{
	"follow":    {command: "follow", arguments: "link", done: "You follow that site"},
	"name":      {command: "follow", flags: "as", arguments: "link", done: "The site has your name for it"},
	"unfollow":  {command: "unfollow", arguments: "link", done: "You no longer follow that site"},
	"publish":   {command: "publish", arguments: "path", back: "sites", done: "Your site is published", prints: "Its link"},
	"unpublish": {command: "unpublish", arguments: "path", back: "sites", done: "Your router no longer publishes that"},
	"give":      {command: "link add", arguments: "site reader", back: "sites", done: "Send this link to that reader alone", prints: "Their link"},
	"revoke":    {command: "link remove", arguments: "site reader", back: "sites", done: "The link is revoked"},
	"release":   {command: "allow", flags: "name", arguments: "path", back: "sites", done: "The file is released", prepare: checkShown},
	"receive":   {command: "inbox", arguments: "path", back: "inbox", done: "Your inbox is open", prints: "The link for senders", prepare: completePath},
	"invite":    {command: "invite", flags: "link", arguments: "name", back: "friends", done: "Your invitation is ready", prints: "The invitation"},
	"confirm":   {command: "friend confirm", arguments: "name", back: "friends", done: "Your friend is confirmed"},
	"remove":    {command: "friend remove", arguments: "name", back: "friends", done: "Removed"},
}

// An outcome is shown after a button has been pressed.
type outcome struct {
	Heading, Notes string
	Failed         bool
	Label, Line    string
}

func (p *Page) act(w http.ResponseWriter, r *http.Request, name string) {
	if !same(r.PostFormValue("token"), p.token) {
		http.Error(w, "That form is out of date. Go back, and load the page again.", http.StatusForbidden)
		return
	}
	var back string
	switch b, known := buttons[name]; {
	case known:
		// Leaving the page must not break a command off halfway.
		back = b.back + p.remember(p.press(context.WithoutCancel(r.Context()), b, r.Form))
	case name == "refresh":
		p.member.News.Refresh()
	case name == "read":
		if err := p.member.News.MarkRead(r.FormValue("link"), r.FormValue("look")); err != nil {
			back = p.remember(failure("", err))
		}
	default:
		http.NotFound(w, r)
		return
	}
	http.Redirect(w, r, p.top+back, http.StatusSeeOther)
}

func (p *Page) press(ctx context.Context, b button, form url.Values) outcome {
	if b.prepare != nil {
		if err := b.prepare(ctx, p.member, form); err != nil {
			return failure("", err)
		}
	}
	args := strings.Fields(b.command)
	for flag := range strings.FieldsSeq(b.flags) {
		for _, value := range form[flag] {
			args = append(args, "--"+flag+"="+value)
		}
	}
	if form.Has("phrase") {
		args = append(args, "--phrase")
	}
	args = append(args, "--")
	for argument := range strings.FieldsSeq(b.arguments) {
		args = append(args, form.Get(argument))
	}
	out, said, err := p.member.Run(ctx, form.Get("phrase"), args...)
	if errors.Is(err, control.ErrUntold) {
		b.done, said = "So far that holds only on this router", said+err.Error()+"\n"
	} else if err != nil {
		return failure(said, err)
	}
	o, out := outcome{Heading: b.done, Label: b.prints}, strings.TrimSpace(out)
	if b.prints != "" {
		last := strings.LastIndex(out, "\n") + 1
		out, o.Line = out[:last], out[last:]
	}
	o.Notes = strings.TrimSpace(said + out)
	return o
}

func failure(said string, err error) outcome {
	return outcome{Heading: "That did not work", Notes: said + err.Error(), Failed: true}
}

// remember returns the query that shows an outcome.
func (p *Page) remember(o outcome) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outcomes = append(p.outcomes, o)
	return fmt.Sprint("?done=", len(p.outcomes))
}

func (p *Page) recall(query url.Values) *outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n, _ := strconv.Atoi(query.Get("done")); n > 0 && n <= len(p.outcomes) {
		return new(p.outcomes[n-1])
	}
	return nil
}
