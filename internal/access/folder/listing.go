package folder

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/maruel/natural"
	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/filelist"
)

// A row is one published entry of a directory.
type row struct {
	name, key string // a folder's name ends in a slash
	size      int64
}

// listing makes a directory's page. It sorts folders first, then as people count: the order on disk would tell
// the file system and the order of writing.
func (h *Handler) listing(t *tree, title string, directory *item, names []string) ([]byte, error) {
	rows, err := h.rows(t, directory, names)
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(natural.Compare(a.key, b.key), strings.Compare(a.name, b.name)) })
	page := newPage(title)
	fmt.Fprintf(page, "<h1>%s</h1>\n<table class=list>\n", asText(title))
	if title != "/" {
		fmt.Fprintln(page, `<tr><td><a href="../">../</a><td>`)
	}
	for _, r := range rows {
		size := Size(r.size)
		if strings.HasSuffix(r.name, "/") {
			size = ""
		}
		fmt.Fprintf(page, "<tr><td><a href=\"./%s\">%s</a><td>%s\n", asText(filelist.Escape(r.name)), asText(r.name), size)
	}
	fmt.Fprintln(page, "</table>")
	return page.Bytes(), err
}

// rows of a copy are the site's, so that a file which is lost here is not taken for deleted.
func (h *Handler) rows(t *tree, directory *item, names []string) (rows []row, _ error) {
	add := func(name string, isDir bool, size int64) {
		if key := strings.ToLower(norm.NFKD.String(name)); isDir {
			rows = append(rows, row{name + "/", "1 " + key, 0})
		} else {
			rows = append(rows, row{name, "2 " + key, size})
		}
	}
	if h.Copy != nil {
		for _, e := range h.Copy.In(slashed(directory.place)) {
			add(path.Base(e.Name), e.IsFolder(), e.Size)
		}
		return rows, nil
	}
	var fault error // a page without the name would say that there is no such file
	err := h.entries(t, directory, names, func(e entry) {
		if e.err == nil {
			add(e.name, e.isDir(), e.Stamp.Size)
		} else if mayPass(e.err) && !errors.Is(e.err, errChanged) {
			fault = e.err
		}
	})
	return rows, cmp.Or(err, fault)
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
