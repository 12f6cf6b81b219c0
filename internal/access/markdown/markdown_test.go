package markdown

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/harness/long"
)

func render(source string) (string, error) {
	var page bytes.Buffer
	err := Render(&page, []byte(source))
	return page.String(), err
}

func TestLinksLeadToHeadings(t *testing.T) {
	for heading, fragments := range map[string][]string{
		"Über uns": {"über-uns", "%C3%BCber-uns", "uber-uns", "Über%20uns"}, "Cafe\u0301 noir": {"café-noir", "cafe\u0301-noir"},
		"Введение": {"введение"}, "第一章：开始": {"第一章开始"}, "हिन्दी पाठ": {"हिन्दी-पाठ"}, "مقدمة": {"مقدمة"}, "ΟΔΟΣ": {"οδοσ", "οδος"},
		"snake_case & *more*": {"snake_case--more", "snake_case-more"}, "1.2 The `run` [command](x.md)!": {"12-the-run-command", "1-2-the-run-command"},
		"🎉 Party": {"-party", "party"}, "Q&amp;A": {"qa"}, "Named {#own_name}": {"own_name"}, `<a name="here"></a>Anchored`: {"here", "anchored"},
		"Twice\n## Twice": {"twice", "twice-1"},
	} {
		for i, fragment := range fragments {
			page, err := render(fmt.Sprintf("[go](#%s)\n\n## Other\n\n## %s\n", fragment, heading))
			target, _ := url.PathUnescape(regexp.MustCompile(`href="#([^"]*)"`).FindStringSubmatch(page)[1])
			// The first fragment must be the name itself, so that it also works from another page.
			if err != nil || !strings.Contains(page, ` id="`+target+`"`) || target == "other" || i == 0 && target != fragment || strings.Contains(page, "{#") {
				t.Errorf("#%s does not lead to %q: %s%v", fragment, heading, page, err)
			}
		}
	}
}

func TestWhatEditorsHideIsHiddenAndNothingElse(t *testing.T) {
	for source, want := range map[string]string{
		"---\ntitle: hidden\n---\nshown": "shown", "\uFEFF+++\r\ntitle = 'hidden'\r\n+++\r\nshown": "shown", "a <!-- hidden --> b": "a  b",
		"<!--\nhidden\n\nhidden\n-->\nshown": "shown", "<!-- hidden --> shown": "shown", "---\n\nBetween rules\n\n---\n": "Between rules",
		"<!-- never closed\n\nshown": "&lt;!-- never closed", "`<!-- code -->`": "&lt;!-- code --&gt;", "    <!-- code -->": "&lt;!-- code --&gt;",
		"# Old\r\rMac": "<p>Mac</p>", "a <b> c": "a &lt;b&gt; c",
	} {
		if page, err := render(source); err != nil || !strings.Contains(page, want) || strings.Contains(page, "hidden") {
			t.Errorf("%q gives %q, %v", source, page, err)
		}
	}
}

func filled(start, unit string) string {
	return start + strings.Repeat(unit, (MaxSize-len(start))/len(unit))
}

func TestNoTextCostsMuchMemory(t *testing.T) {
	long.Test(t)
	texts := []string{
		strings.Repeat("|a", 2000) + "\n" + strings.Repeat("|-", 2000) + "\n" + strings.Repeat("x\n", 2000),
		filled("> a|b\n> -|-\n", "> c|d\n"), filled("[a]: /"+strings.Repeat("x", 500_000)+"\n\n", "[a]"+strings.Repeat(" ", 20)),
		filled("[^a]: b\n\n", "[^a]"), filled("a\n-\n"+strings.Repeat("|a", 9), "|"), filled("a\n-:\n", "b\n"),
		strings.Repeat("\\``\n", 15_000), strings.Repeat("a <!--\n", 15_000),
	}
	for _, unit := range []string{">", ">\t", "- ", "1. ", "*a ", "*a* ", "**_", "[", "[](", "![", "`a", "a\n", "a\n\n", "#\n", "-\n", "a@b.cd ", "www.a.bc ", "<!--\n", "~~a", "\"", "\\*", "a!", "(", "a ", "# a\n"} {
		texts = append(texts, filled("", unit))
	}
	for _, source := range texts {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := render(source)
		runtime.ReadMemStats(&after)
		if spent := (after.TotalAlloc - before.TotalAlloc) >> 20; spent > 64 || err != nil && !errors.Is(err, ErrTooCostly) {
			t.Errorf("%.20q takes %d MiB: %v", source, spent, err)
		}
	}
}

func TestABookAndALargeTableAreStillPages(t *testing.T) {
	chapter := "## A chapter\n\n" + strings.Repeat("Some words, and *some* more of them, as they come in a [long](x.md) story that is told\nat length by a writer who has all the time in the world, and more than enough paper.\n\n", 20)
	for _, source := range []string{filled("", chapter), "a|b|c|d|e\n-|-|-|-|-\n" + strings.Repeat("one|two|three|four|five\n", 10_000)} {
		if _, err := render(source); err != nil {
			t.Errorf("%.20q: %v", source, err)
		}
	}
}

func FuzzRender(f *testing.F) {
	for _, seed := range []string{"# a {#\"><script>}", "<a name=x></a>[a](#X)", "<!-- a --><script>\n-->", "---\na: b\n---\n|a|\n|-|\n[^1]\n\n[^1]: <img onerror=x>"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, source string) {
		page, err := render(source)
		if err != nil && len(source) < maxDepth {
			t.Fatalf("%q: %v", source, err)
		}
		for tokens := html.NewTokenizer(strings.NewReader(page)); tokens.Next() != html.ErrorToken; {
			token := tokens.Token()
			for _, attribute := range token.Attr {
				if strings.HasPrefix(attribute.Key, "on") {
					t.Fatalf("%q gives %q", source, page)
				}
			}
			if token.Type == html.StartTagToken && token.Data == "script" {
				t.Fatalf("%q gives %q", source, page)
			}
		}
	})
}
