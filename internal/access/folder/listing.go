package folder

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/maruel/natural"
	"golang.org/x/text/unicode/norm"
)

// A row is one published entry of a directory.
type row struct {
	name, key string
	fs.FileInfo
}

// list sorts folders first, then as people count: the order on disk would tell the file system and the order of writing.
func (t *tree) list(directory string, entries []fs.DirEntry) (rows []row) {
	for _, entry := range entries {
		if found, err := t.child(directory, entry.Name()); err == nil {
			found.Close()
			key := "2"
			if found.info.IsDir() {
				key = "1"
			}
			rows = append(rows, row{entry.Name(), key + " " + strings.ToLower(norm.NFKD.String(entry.Name())), found.info})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(natural.Compare(a.key, b.key), strings.Compare(a.name, b.name)) })
	return rows
}

func (h Handler) serveListing(w http.ResponseWriter, r *http.Request, name string, rows []row) {
	var page bytes.Buffer
	fmt.Fprintf(&page, "<h1>%s</h1>\n<table class=list>\n", asText(name))
	if name != "/" {
		fmt.Fprintln(&page, `<tr><td><a href="../">../</a><td>`)
	}
	for _, entry := range rows {
		suffix, size := "", Size(entry.Size())
		if entry.IsDir() {
			suffix, size = "/", ""
		}
		fmt.Fprintf(&page, "<tr><td><a href=\"./%s\">%s</a><td>%s\n", asText(url.PathEscape(entry.name)+suffix), asText(entry.name+suffix), size)
	}
	fmt.Fprintln(&page, "</table>")
	h.servePage(w, r, name, page.Bytes())
}

// Size words a number of bytes.
func Size(count int64) string {
	if count < 1000 {
		return fmt.Sprintf("%d B", count)
	}
	value, units := float64(count)/1000, "kMGTPE"
	for ; value >= 999.95; value /= 1000 {
		units = units[1:]
	}
	return fmt.Sprintf("%.1f %cB", value, units[0])
}
