package folder

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/maruel/natural"
	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// A row is one published entry of a directory.
type row struct {
	name, key, size, title string // a folder's name ends in a slash
}

// listing makes a directory's page. It sorts folders first, then as people count.
func listing(directory string, children []edition.Found, titles titles) []byte {
	rows := make([]row, 0, len(children))
	for _, child := range children {
		name := path.Base(child.Name)
		switch key := strings.ToLower(norm.NFKD.String(name)); {
		case child.Content == aDirectory:
			rows = append(rows, row{name + "/", "1 " + key, "", ""})
		case child.Content.IsFile():
			rows = append(rows, row{name, "2 " + key, Size(child.Content.Size), titles[child.Content.Sum]})
		default:
			rows = append(rows, row{name, "2 " + key, "", ""})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(natural.Compare(a.key, b.key), strings.Compare(a.name, b.name)) })
	title := filelist.TopTitle // the published folder's own name is the member's secret
	if directory != "/" {
		title = path.Base(directory)
	}
	page := newPage(title, directory == "/")
	fmt.Fprintf(page, "<h1>%s</h1>\n<table class=list>\n", asText(title))
	if directory != "/" {
		fmt.Fprintln(page, `<tr><td><a href="../">../</a><td>`)
	}
	for _, r := range rows {
		below := ""
		if r.title != "" {
			below = "<small>" + asText(r.name) + "</small>"
		}
		fmt.Fprintf(page, "<tr><td><a href=\"./%s\">%s</a>%s<td>%s\n", asText(filelist.Escape(r.name)), asText(cmp.Or(r.title, r.name)), below, r.size)
	}
	fmt.Fprintln(page, "</table>")
	return page.Bytes()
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
