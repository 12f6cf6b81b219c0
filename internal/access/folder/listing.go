package folder

import (
	"bufio"
	"fmt"
	"html"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
)

const listingHead = `<!doctype html>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<meta name="color-scheme" content="light dark">
<title>%[1]s</title>
<body style="font: 1rem/1.6 system-ui, sans-serif; max-width: 48rem; margin: 2rem auto; padding: 0 1rem">
<h1>%[1]s</h1>
<ul>
`

// serveListing lists names alone, sorted: the order on disk would tell the file system and the order of writing.
func (h Handler) serveListing(w http.ResponseWriter, name string, directory *os.File) {
	entries, err := directory.ReadDir(-1)
	if err != nil {
		http.Error(w, "This folder cannot be listed.", http.StatusInternalServerError)
		return
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })

	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	page := bufio.NewWriter(w)
	fmt.Fprintf(page, listingHead, html.EscapeString(name))
	if name != "/" {
		fmt.Fprintln(page, `<li><a href="../">../</a>`)
	}
	for _, entry := range entries {
		if suffix, published := h.listed(name, entry); published {
			link := "./" + url.PathEscape(entry.Name()) + suffix
			fmt.Fprintf(page, "<li><a href=\"%s\">%s</a>\n", html.EscapeString(link), html.EscapeString(entry.Name()+suffix))
		}
	}
	fmt.Fprintln(page, "</ul>")
	_ = page.Flush() // the visitor may have left
}

// listed tells whether an entry is published, and the suffix that marks a directory.
func (h Handler) listed(directory string, entry fs.DirEntry) (suffix string, published bool) {
	name, kind := path.Join(directory, entry.Name()), entry.Type()
	if kind&fs.ModeSymlink != 0 {
		target, info, err := h.open(name)
		if err != nil {
			return "", false
		}
		target.Close()
		kind = info.Mode().Type()
	}
	if kind.IsDir() {
		suffix = "/"
	}
	return suffix, !hidden(name) && (kind.IsDir() || kind.IsRegular())
}
