package homepage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/outbox"
)

// "wick browse" shows the form of upload.html in the place of an inbox's own. Its file comes only as far as this machine,
// and is then sent as "wick send" sends one.

const outOfDate = "That form is out of date. Go back, and load the page again."

// upload takes that form, whose token comes before its file.
func (p *Page) upload(w http.ResponseWriter, r *http.Request) {
	const longestField = 1 << 10
	form := url.Values{"link": r.URL.Query()["link"]}
	for parts, err := r.MultipartReader(); err == nil; {
		part, failed := parts.NextPart()
		if err = failed; err != nil {
			break
		} else if part.FileName() == "" {
			value, _ := io.ReadAll(io.LimitReader(part, longestField)) // the next part shows a failure
			form.Set(part.FormName(), string(value))
		} else if same(pagesPart(form.Get("token")), p.token) {
			back := p.sendUpload(context.WithoutCancel(r.Context()), form, inbox.SafeName(inbox.FromBrowser.Replace(part.FileName())), part)
			http.Redirect(w, r, p.top+back, http.StatusSeeOther)
			return
		}
	}
	http.Error(w, outOfDate, http.StatusForbidden)
}

// sendUpload returns the address of the page that shows the outcome.
func (p *Page) sendUpload(ctx context.Context, form url.Values, name string, file io.Reader) string {
	again := url.Values{"link": form["link"]}
	show := func(o outcome) string { return "upload" + p.remember(o) + "&" + again.Encode() }
	folder, end, err := outbox.Stage(p.member.Dir.Path(""))
	if err != nil {
		return show(failure("", err, name))
	}
	defer end()
	path := filepath.Join(folder, name)
	var traces metadata.Traces
	if err = writeNew(path, file); err == nil {
		traces, err = tracesOf(path)
	}
	// The member's word is for what the page has shown of this file, and not for the next one that she chooses.
	if shown := fmt.Sprintf("%.16x", sha256.Sum256([]byte(name+"/"+traces.String()))); err == nil && traces != (metadata.Traces{}) && form.Get("allow") != shown {
		again.Set("names", shown)
		err = errors.New("Nothing was sent, since " + name + " names " + traces.String() + ".\nClean it, or choose it again and agree to send it as it is")
	}
	if err != nil {
		return show(failure("", err, name))
	}
	form.Set("name", name)
	return p.once("upload", form, func() string {
		b := buttons["send"]
		b.subjects, b.done = nil, "Delivered: "+name
		return show(p.press(ctx, b, url.Values{"path": {path}, "link": form["link"], "allow": {"true"}}))
	})
}
