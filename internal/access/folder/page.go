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
body { font: 1.125rem/1.6 Charter, "Bitstream Charter", "Iowan Old Style", Georgia, serif; max-width: 38rem; margin: 2rem auto; padding: 0 1.25rem; overflow-wrap: break-word; background: light-dark(#f8f3e9, #1c1917); color: light-dark(#2b2420, #ece4d8) }
h1, h2, h3 { line-height: 1.2 }
h1 { font-weight: normal }
a { color: light-dark(#a4470b, #f2a65a) }
sup { line-height: 0 }
li p { margin-block: .25rem }
img { max-width: 100%% }
pre, main table { display: block; overflow-x: auto }
pre { padding: .75rem; background: #8882 }
blockquote { margin-inline: 0; padding-inline: 1rem; border-inline-start: .25rem solid #8886 }
table { border-collapse: collapse }
td, th { padding: .4rem .75rem .4rem 0; border-bottom: 1px solid #8884; text-align: start }
nav, footer, small, .list td + td { font: .875rem/1.6 system-ui, sans-serif }
footer { margin-top: 3rem }
.list { width: 100%% }
.list small { display: block; opacity: .7 }
.list td:first-child { overflow-wrap: anywhere }
.list td + td { text-align: end; white-space: nowrap; opacity: .7 }
</style>
`

// newPage starts a page, which leads back to the site's front page unless it is that.
func newPage(title string, isFront bool) *bytes.Buffer {
	page := bytes.NewBuffer(fmt.Appendf(nil, pageHead, asText(title)))
	if !isFront {
		page.WriteString("<nav><a href=\"/\">← Front page</a></nav>\n")
	}
	return page
}

// servePage sends a page of our own making. It runs no script, and loads nothing from another site.
func (v *view) servePage(w http.ResponseWriter, r *http.Request, page *body) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src 'self' data:")
	w.Header().Set("Referrer-Policy", "same-origin") // the site's link may be a secret
	v.sendFile(w, r, &content{ReaderAt: bytes.NewReader(page.bytes), size: int64(len(page.bytes)), sum: page.sum, utf8: true})
}

func asText(text string) string { return html.EscapeString(strings.ToValidUTF8(text, "\uFFFD")) }
