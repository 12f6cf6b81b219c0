package inbox

import (
	"errors"
	"fmt"
	"html"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
)

// formSlack is for what a browser sends around a file.
const formSlack = 16 << 10

// FormPolicy is the Content-Security-Policy of the form in every release, by which "wick browse" knows an inbox.
const FormPolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'"

var errNoFile = errors.New("no file was chosen")

// FromBrowser undoes the escapes that browsers put into a file's name.
var FromBrowser = strings.NewReplacer("%22", `"`, "%0D", " ", "%0A", " ")

const page = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<meta name="color-scheme" content="light dark">
<link rel="icon" href="data:,">
<title>Send a file</title>
<style>
body { font: 1rem/1.6 system-ui, sans-serif; max-width: 34rem; margin: 3rem auto; padding: 0 1rem; overflow-wrap: break-word }
form { display: grid; gap: 1rem; justify-items: start; padding: 1.25rem; border: 1px solid #8886; border-radius: .5rem }
input, button, ::file-selector-button { font: inherit; max-width: 100%% }
button { padding: .4rem 2rem }
[role] { padding: .75rem 1rem; border-inline-start: .3rem solid #2a4; background: #2a42 }
[role=alert] { border-color: #d33; background: #d332 }
</style>
<h1>Send a file</h1>
%s<form method="post" action="/" enctype="multipart/form-data">
<input type="hidden" name="nonce" value="%x">
<label for="file">Choose a file of up to %s.</label>
<input type="file" name="file" id="file" required>
<button>Send</button>
</form>
<p>The inbox does not learn where you are. But the file goes as it is, and documents and photographs often have a name or a place hidden in them.
Sending it from the Inbox tab of wick's home page looks for those first, and seals the file so that only the inbox's owner can read it.
`

// takeForm stores each file of a form. The form's nonce makes a reload harmless.
func (h *Handler) takeForm(w http.ResponseWriter, r *http.Request) {
	control, body := http.NewResponseController(w), patientBody{w, r.Body}
	_ = control.EnableFullDuplex() // or else a refusal ends the connection
	var delivered []string
	err := h.Check()
	if r.ContentLength > h.Terms.Largest+formSlack {
		err = ErrTooLarge
	} else if err == nil {
		_, parameters, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // with no boundary there is no part
		delivered, err = h.takeParts(multipart.NewReader(body, parameters["boundary"]))
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrDamaged
	}
	h.serveResult(w, delivered, err)
	if control.Flush() == nil && r.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, body) // a browser shows no answer until it has sent everything
	}
}

func (h *Handler) takeParts(parts *multipart.Reader) (delivered []string, _ error) {
	nonce := home.RandomKey()
	for {
		part, err := parts.NextPart()
		switch {
		case err == io.EOF && len(delivered) > 0: // only a form that was cut off wraps it
			return delivered, nil
		case err != nil && len(delivered) == 0:
			return nil, errNoFile
		case err != nil:
			return delivered, err
		case part.FileName() != "":
			d := Delivery{nonce, SafeName(FromBrowser.Replace(part.FileName())), part}
			if err := h.Store.take(d, h.Terms); err != nil {
				return delivered, err
			}
			delivered = append(delivered, d.Name)
		case part.FormName() == "nonce":
			text, _ := io.ReadAll(io.LimitReader(part, formSlack)) // the next part shows a failure
			if nonce.UnmarshalText(text) != nil {
				nonce = home.RandomKey()
			}
		}
	}
}

// warning spares a sender an upload that would be refused. Any sender can ask for the same in a description.
func warning(trouble error) []byte {
	switch {
	case trouble == nil:
		return nil
	case errors.Is(trouble, ErrFull):
		return []byte("<p role=\"alert\">This inbox is full, so it takes no file until its owner has made room.</p>\n")
	}
	return []byte("<p role=\"alert\">This inbox cannot store a file just now. Try again later.</p>\n")
}

// serveResult shows the form, after what came of the last one.
func (h *Handler) serveResult(w http.ResponseWriter, delivered []string, failure error) {
	var news []byte
	for _, name := range delivered {
		news = fmt.Appendf(news, "<p role=\"status\">Delivered: <bdi>%s</bdi></p>\n", html.EscapeString(name))
	}
	status := http.StatusOK
	if failure != nil {
		status = statusOf(failure)
		news = fmt.Appendf(news, "<p role=\"alert\">%s</p>\n", explain(status, folder.Size(h.Terms.Largest)))
	}
	h.servePage(w, status, news)
}

func (h *Handler) servePage(w http.ResponseWriter, status int, news []byte) {
	text := fmt.Appendf(nil, page, news, home.RandomKey(), folder.Size(h.Terms.Largest))
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.Header().Set("Content-Security-Policy", FormPolicy)
	w.WriteHeader(status)
	_, _ = w.Write(text) // the visitor may have left
}

func explain(status int, largest string) string {
	switch status {
	case http.StatusRequestEntityTooLarge:
		return "Your file was refused, since it is too large. This inbox takes up to " + largest + "."
	case http.StatusInsufficientStorage:
		return "Your file was refused, since the inbox is full. Try again when its owner has made room."
	case http.StatusUnprocessableEntity:
		return "Only a part of your file has come, so it was not stored. Try again."
	case http.StatusBadRequest:
		return "No file has come. Choose one first."
	}
	return "The inbox cannot store your file just now. Try again later."
}
