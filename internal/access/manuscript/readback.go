package manuscript

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/access/markdown"
)

// readBack shows a page as readers will get it, and fails unless that has just the words and numbers that were meant.
func readBack(text []byte, meant string) error {
	var page bytes.Buffer
	if markdown.Render(&page, text) != nil {
		return ErrTooLarge
	}
	want, got := strings.Fields(meant), strings.Fields(wordsOfPage(&page))
	for i := range max(len(want), len(got)) {
		if i >= len(want) || i >= len(got) || want[i] != got[i] {
			const around = 4
			near := strings.Join(want[max(0, min(i, len(want))-around):min(len(want), i+around)], " ")
			return fmt.Errorf("%w near “%.200s”. Change the signs or the layout there", ErrAltered, near)
		}
	}
	return nil
}

// inlineTags divide no word.
var inlineTags = setOf("em strong del a")

// wordsOfPage returns the text of the renderer's HTML, in which each item of a numbered list, and so each note, begins with its number.
func wordsOfPage(page *bytes.Buffer) string {
	var text strings.Builder
	var counts []int // the next number of each open list, or -1
	leadsBack := false
	for tokens := html.NewTokenizer(page); tokens.Next() != html.ErrorToken; {
		token := tokens.Token()
		switch isStart := token.Type == html.StartTagToken; {
		case token.Type == html.CommentToken:
		case token.Type == html.TextToken:
			if !leadsBack {
				text.WriteString(token.Data)
			}
		case inlineTags[token.Data]:
			leadsBack = attribute(token, "role") == "doc-backlink"
		case token.Data == "ol" && isStart:
			start, err := strconv.Atoi(attribute(token, "start"))
			if err != nil {
				start = 1
			}
			counts = append(counts, start)
		case token.Data == "ul" && isStart:
			counts = append(counts, -1)
		case token.Data == "ol", token.Data == "ul":
			counts = counts[:len(counts)-1]
		case token.Data == "li" && isStart && counts[len(counts)-1] >= 0:
			text.WriteString(" " + numbered(counts[len(counts)-1]))
			counts[len(counts)-1]++
		default:
			text.WriteByte(' ')
		}
	}
	return text.String()
}

func attribute(token html.Token, name string) string {
	for _, a := range token.Attr {
		if a.Key == name {
			return a.Val
		}
	}
	return ""
}
