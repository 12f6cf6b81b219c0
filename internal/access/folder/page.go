package folder

import (
	"bytes"
	"fmt"
	"html"
	"net/http"
	"strings"
)

const pageHead = `<!doctype html>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<meta name="color-scheme" content="light dark">
<title>%s</title>
<style>
body { font: 1rem/1.6 system-ui, sans-serif; max-width: 44rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: break-word }
h1, h2, h3 { line-height: 1.25 }
img { max-width: 100%% }
pre { overflow-x: auto; padding: .75rem; background: #8882 }
blockquote { margin-inline: 0; padding-inline: 1rem; border-inline-start: .25rem solid #8886 }
table { border-collapse: collapse }
td, th { padding: .25rem .75rem; border-bottom: 1px solid #8884 }
footer { margin-top: 3rem; font-size: .875rem }
.list { width: 100%% }
.list td:first-child { overflow-wrap: anywhere }
.list td + td { text-align: end; white-space: nowrap; opacity: .7 }
</style>
`

func newPage(title string) *bytes.Buffer {
	return bytes.NewBuffer(fmt.Appendf(nil, pageHead, asText(title)))
}

// servePage sends a page of our own making. It runs no script, and loads nothing from another site.
func (v *view) servePage(w http.ResponseWriter, r *http.Request, page *body) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src 'self' data:")
	w.Header().Set("Referrer-Policy", "same-origin") // the site's link may be a secret
	v.sendFile(w, r, &content{ReaderAt: bytes.NewReader(page.bytes), size: int64(len(page.bytes)), sum: page.sum, utf8: true})
}

func asText(text string) string { return html.EscapeString(strings.ToValidUTF8(text, "\uFFFD")) }
