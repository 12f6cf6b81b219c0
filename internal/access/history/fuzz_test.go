package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
)

// A follower's answer that has broken off must not pass for a whole one, and none may crash a restore.
func FuzzRecollections(f *testing.F) {
	whole := summaryMark + `{"spans":[{"from":1,"until":9000,"folder":"a"}]}` + "\n" + versionMark + "1 9 deleted 0 - - 1 a\n" + endMark + "\n"
	if all, err := readRecollections(strings.NewReader(whole), "", nil); len(all) != 1 || len(all[0].Versions) != 1 {
		f.Fatalf("a whole history is read as %v, %v", all, err)
	}
	f.Add(whole)
	f.Add(summaryMark + "{}\n" + sealedMark + "2027-01-01/A YWdl\n" + endMark)
	key, _ := KeyOf([32]byte{})
	f.Fuzz(func(t *testing.T, text string) {
		all, err := readRecollections(strings.NewReader(text), "", key)
		if err == nil && !slices.Contains(strings.Split(strings.ReplaceAll(text, "\r", ""), "\n"), endMark) {
			t.Errorf("%q has no end", text)
		}
		PastAt(all, time.UnixMilli(5))
		for _, r := range all {
			for _, v := range r.Versions {
				r.Spans.Gives([]FolderID{"a"}, v.Version)
			}
		}
	})
}

func FuzzBook(f *testing.F) {
	f.Add(`{"version":2,"began":5,"watched":90,"covered":{"seen":["0:01:3"],"latest":7},"lapses":[{"from":20,"until":30}],"erasures":[{"path":"a","ended":8}]}`)
	f.Add(`{"version":3,"spans":[{"from":1,"until":9,"folder":"a"}],"doubts":{"a":3}}`)
	f.Fuzz(func(t *testing.T, text string) {
		b, err := parseBook([]byte(text), time.Time{})
		if err != nil {
			return
		}
		for i := range b.Spans {
			if i > 0 && b.Spans[i].From < b.Spans[i-1].From {
				t.Errorf("%q has the spans %v", text, b.Spans)
			}
		}
		for _, e := range b.Erasures {
			(&binding{inventory: inventory{book: b}, e: e}).judge(mirror.Version{End: mirror.Deleted}, 0, false)
		}
	})
}
