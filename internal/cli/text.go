package cli

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func orElse(items []string, none string) string {
	if len(items) == 0 {
		return none
	}
	return strings.Join(items, ", ")
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// wrap indents text, and breaks it into lines that fit a terminal. A quoted command stays whole.
func wrap(indent, text string) string {
	const width = 80
	var lines []string
	for _, word := range regexp.MustCompile(`"[^"]*"\S*|\S+`).FindAllString(text, -1) {
		if last := len(lines) - 1; last >= 0 && len(lines[last])+len(word) < width {
			lines[last] += " " + word
		} else {
			lines = append(lines, indent+word)
		}
	}
	return strings.Join(lines, "\n")
}

// list prints rows of tab-separated cells as a table.
func (a *app) list(rows func(*home.State) []string) func(*cobra.Command, []string) error {
	return func(*cobra.Command, []string) error {
		state, err := a.state()
		if err != nil {
			return err
		}
		table := newTable(a.out)
		for _, row := range rows(state) {
			fmt.Fprintln(table, row)
		}
		return table.Flush()
	}
}
