package homepage

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"

	"lanternwick.org/wick/internal/member/home"
)

// A button runs a command. Its form's fields have the names of that command's flags and arguments.
type button struct {
	// A flag that is written as flag=field takes its value from a field of another name.
	command, flags, arguments string
	subjects                  []subject
	unused                    func(*home.State, url.Values) error // refuses a typed name that is taken
	prepare                   func(url.Values)
	input                     string                                                    // the field that the command reads, which no argument may show
	run                       func(context.Context, Member, Command, url.Values) Result // in place of the command
	busy                      string                                                    // is shown while a command that may take long is at work

	back       string // the page that shows the outcome
	done, note string
	waits      string // takes the place of done until a friend has stored the change
	prints     string // what the command's last line is, if that is to be copied
	secret     bool   // what the command prints is shown once, and then forgotten
}

const (
	publishWaits = "Your site will be published once your router runs with a friend up"
	inboxWaits   = "Your inbox will open once your router runs with a friend up"
	linkNote     = "A link opens only in wick, and never in a usual browser."
	sendWaits    = "Your file waits, and your router keeps trying"
)

var buttons = map[string]button{
	"follow":   {command: "follow", arguments: "link", done: "You follow that site"},
	"name":     {command: "follow", flags: "as", arguments: "link", subjects: []subject{followed}, done: "The site has your name for it"},
	"unfollow": {command: "unfollow", arguments: "link", subjects: []subject{followed}, done: "You no longer follow that site"},

	"publish": {
		command: "publish", arguments: "path", subjects: []subject{theFolder},
		back: "sites", done: "Your site is published", waits: publishWaits, prints: "Its link",
	},
	"republish": {
		command: "publish", flags: "as=site", arguments: "path", subjects: []subject{theFolder, theSite, itsLinks},
		back: "sites", done: "Your site is back, with the links that it had", waits: publishWaits, prints: "Its link",
	},
	"unpublish": {command: "unpublish", arguments: "path", subjects: []subject{theSite}, back: "sites", done: "Your router no longer publishes that"},
	"depot":     {command: "claim --depot", arguments: "site", subjects: []subject{theSite}, back: "sites", done: "The site leaves copies with its guard"},
	"wide-leg":  {command: "claim --wide-leg", arguments: "site", subjects: []subject{theSite}, back: "sites", done: "Your router looks for a faster way"},
	"no-depot":  {command: "claim --depot=false", arguments: "site", subjects: []subject{theSite}, back: "sites", done: "The site leaves no copies with its guard"},
	"give-up":   {command: "site give-up", arguments: "site", subjects: []subject{theSite}, back: "sites", done: "The site is off your list"},
	"give": {
		command: "link add", arguments: "site reader", subjects: []subject{theSite}, unused: newReader,
		back: "sites", done: "Send this link to that reader alone", note: linkNote, prints: "Their link",
	},
	"revoke": {command: "link remove", arguments: "site reader", subjects: []subject{theLink}, back: "sites", done: "The link is revoked"},
	"replace": {
		command: "link remove", arguments: "site reader", subjects: []subject{theLink},
		back: "sites", done: "The link is revoked", prints: "The new main link",
	},
	"release":  {command: "allow", flags: "in shown", arguments: "path", subjects: []subject{theSite}, back: "sites", done: "The file is released"},
	"pen-name": {command: "allow", flags: "in=path name", arguments: "path", subjects: []subject{theSite}, back: "sites", done: "That name holds back no file of the site"},
	"no-name":  {command: "allow --undo", flags: "in=path name", arguments: "path", back: "sites", done: "That name holds files back again"},

	"receive": {
		command: "inbox", arguments: "path", prepare: completePath,
		back: "inbox", done: "Your inbox is open", waits: inboxWaits, prints: "The link for senders",
	},
	"reopen": {
		command: "inbox", flags: "as=site", arguments: "path", subjects: []subject{theSite}, prepare: completePath,
		back: "inbox", done: "Your inbox is open again", waits: inboxWaits, prints: "The link for senders",
	},

	"send": {
		command: "send", flags: "allow", arguments: "path link", subjects: []subject{theFile},
		back: "inbox", busy: "Sending your file", done: "Your file is delivered", waits: sendWaits,
	},
	"send-page":    {run: sendPage, subjects: []subject{thePage}, back: "inbox", busy: "Sending your page", done: "Your page is delivered", waits: sendWaits},
	"save-page":    {run: savePage, subjects: []subject{thePage, theSite}, back: "sites", done: "The page is in your site's folder"},
	"replace-page": {run: replacePage, subjects: []subject{thePage, theSite, earlierPage}, back: "sites", done: "Readers now get the new page"},
	"cancel-send":  {command: "outbox", flags: "cancel", back: "inbox", done: "The file is off the list"},

	"second-invite": {
		command: "second-router invite", arguments: "site router", subjects: []subject{theSite},
		back: "sites", done: "The invitation for a second router is ready", prints: "The invitation",
	},
	"second-join": {
		command: "second-router join", flags: "as", arguments: "- path", input: "invitation", prepare: completePath, unused: newFolder,
		back: "sites", busy: "Copying the site", done: "This computer is a second router of that site", waits: "The site is not served here yet", prints: "Its link",
	},
	"second-remove": {command: "second-router remove", arguments: "site router", subjects: []subject{theSite, theHolder}, back: "sites", done: "That router no longer serves the site"},
	"second-leave":  {command: "site forget", arguments: "site", subjects: []subject{theSite}, back: "sites", done: "This computer no longer serves that site"},
	"go-on":         {command: "confirm", arguments: "path", subjects: []subject{theSite}, back: "sites", done: "The site goes on with the files as they are here"},
	"fetch-back": {
		command: "mirror", arguments: "link path", subjects: []subject{theSite},
		back: "sites", busy: "Asking your second routers", done: "Your second routers have answered",
	},

	"show-words": {command: "keys phrase", back: "keys", done: "Your recovery phrase", secret: true},
	"to-paper":   {command: "keys remove", input: "words", back: "keys", done: "Your keys are on paper"},

	"join": {
		command: "join", flags: "as=name", input: "invitation",
		back: "friends", busy: "Calling your friend's router", done: "You have joined", waits: "You have accepted, and your friend has yet to answer",
	},
	"invite":  {command: "invite", flags: "link", arguments: "name", unused: newGuest, back: "friends", done: "Your invitation is ready", prints: "The invitation"},
	"confirm": {command: "friend confirm", arguments: "name", subjects: []subject{theFriend}, back: "friends", done: "Your friend is confirmed"},
	"remove": {
		command: "friend remove", arguments: "name", subjects: []subject{theFriend},
		back: "friends", done: "Removed", note: "Any link that you gave them works until you revoke it, under Your sites.",
	},
}

func (p *Page) act(w http.ResponseWriter, r *http.Request, name string) {
	var back string
	switch b, known := buttons[name]; {
	case known:
		// Leaving the page must not break a command off halfway.
		start := func() string { return p.start(context.WithoutCancel(r.Context()), name, r.Form) }
		if b.secret { // it changes nothing, and its outcome is not kept
			back = start()
		} else {
			back = p.once(name, r.Form, start)
		}
	case name == "refresh":
		p.member.News.Refresh()
		if r.Form.Has("q") {
			back = "search?" + url.Values{"q": r.Form["q"]}.Encode()
		}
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

// start presses a button, and returns the address of the page that shows the outcome.
func (p *Page) start(ctx context.Context, name string, form url.Values) string {
	b := buttons[name]
	run := func() outcome {
		o := p.press(ctx, b, form)
		if o.Failed {
			o.Typed = typedIn(form)
		}
		return o
	}
	if b.busy != "" {
		return b.back + p.await(b.busy, run)
	}
	o := run()
	if o.Failed && name == "publish" { // the folder need not be chosen again for a mistyped word
		return "choose" + p.remember(o) + "&" + url.Values{"in": form["path"]}.Encode()
	}
	return b.back + p.remember(o)
}

func (p *Page) press(ctx context.Context, b button, form url.Values) outcome {
	if b.prepare != nil {
		b.prepare(form)
	}
	premise := func(s *home.State) error { return b.premise(s, form) }
	state, err := p.member.Dir.State()
	if err == nil {
		err = premise(state)
	}
	names := append(namesTyped(form), namesOf(state)...)
	if err != nil {
		return failure("", err, names...)
	}
	var result Result
	if command := (Command{Args: b.args(form), Input: form.Get(cmp.Or(b.input, "phrase")), Premise: premise}); b.run != nil {
		result = b.run(ctx, p.member, command, form)
	} else {
		result = p.member.Run(ctx, command)
	}
	names = append(names, result.Names...)
	if result.Err != nil && !result.Unsaved && !result.Later {
		return failure(result.Said, result.Err, names...)
	}
	o, out := outcome{Heading: b.done, Label: b.prints}, strings.TrimSpace(result.Out)
	if b.secret {
		o.Secret, out = strings.TrimRight(result.Out, "\n"), ""
	} else if b.prints != "" {
		last := strings.LastIndex(out, "\n") + 1
		out, o.Line = out[:last], out[last:]
	}
	notes := []string{b.note, result.Said + out}
	if result.Err != nil {
		notes = append(notes, result.Err.Error())
	}
	o.Notes = plain(strings.Join(notes, "\n"), names...)
	report := p.member.Examine(ctx)
	o.stands = standing(report.State, o.Line, form.Get("name"))
	if o.Waits = result.Unsaved || result.Later || b.waits != "" && b.busy == "" && !isSaved(report, o.Line); o.Waits {
		o.Heading = cmp.Or(b.waits, b.done+", but so far only on this router")
	}
	return o
}

func (b button) args(form url.Values) []string {
	args := strings.Fields(b.command)
	for spec := range strings.FieldsSeq(b.flags) {
		flag, field, _ := strings.Cut(spec, "=")
		for _, value := range form[cmp.Or(field, flag)] {
			args = append(args, "--"+flag+"="+value)
		}
	}
	if form.Has("phrase") {
		args = append(args, "--phrase")
	}
	args = append(args, "--")
	for argument := range strings.FieldsSeq(b.arguments) {
		if argument != "-" {
			argument = form.Get(argument)
		}
		args = append(args, argument)
	}
	return args
}

// typedIn returns what a form that has failed gets back, which is never a phrase.
func typedIn(form url.Values) map[string]string {
	return map[string]string{"name": form.Get("name"), "invitation": form.Get("invitation")}
}
