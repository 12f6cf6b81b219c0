package manuscript

import (
	"cmp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/people"
	"lanternwick.org/wick/internal/member/naming"
)

// mostEchoes are pointed out.
const mostEchoes = 50

// A striker takes the names that a document's properties give out of its text, where a writer may also have typed hers.
type striker struct {
	names          *people.Names
	struck, echoes map[string]bool
}

func newStriker(authors, penNames []string) *striker {
	authors = slices.DeleteFunc(authors, func(name string) bool { return naming.Among(penNames, people.Plain(name)) })
	return &striker{people.Named(authors...), map[string]bool{}, map[string]bool{}}
}

// cut takes some places out of a paragraph, whose spans make up the text that they were found in.
func (s *striker) cut(spans []span, places []people.Place, instead string) (rest string) {
	at := 0
	var whole strings.Builder
	for i := range spans {
		var kept []byte
		for _, c := range []byte(spans[i].text) {
			if len(places) > 0 && at == places[0].To {
				places = places[1:]
			}
			if len(places) == 0 || at < places[0].From {
				kept = append(kept, c)
				whole.WriteByte(c)
			} else if at == places[0].From {
				kept, s.struck[places[0].Name] = append(kept, instead...), true
				whole.WriteByte(' ')
			}
			at++
		}
		spans[i].text = string(kept)
	}
	return whole.String()
}

// fromText reads a paragraph as one text, since a word processor may have cut a name into several spans.
// It notes the parts of names that it leaves, since those may be ordinary words.
func (s *striker) fromText(spans []span) []span {
	var whole strings.Builder
	spans = slices.Clone(spans)
	for i := range spans {
		spans[i].text = people.Plain(spans[i].text)
		whole.WriteString(spans[i].text)
	}
	rest := s.cut(spans, s.names.In(whole.String()), metadata.NameRemoved)
	for _, p := range s.names.PartsIn(rest) {
		s.echo(rest[p.From:p.To])
	}
	return spans
}

func (s *striker) echo(word string) {
	if len(s.echoes) < mostEchoes {
		s.echoes[word] = true
	}
}

// fromFileName takes out the parts of names too, since manuscripts are often called Surname_Title. It never returns the name of a hidden file.
func (s *striker) fromFileName(stem string) string {
	name := []span{{text: people.Plain(stem)}}
	s.cut(name, s.names.In(name[0].text), "")
	text := name[0].text
	s.cut(name, slices.DeleteFunc(s.names.PartsIn(text), func(p people.Place) bool {
		mayBeOther := p.IsAmongSigns(text)
		if mayBeOther {
			s.echo(text[p.From:p.To])
		}
		return mayBeOther
	}), "")
	return cmp.Or(strings.Trim(strings.TrimSuffix(name[0].text, " by "), " \u3000-–—_.,"), "page")
}

// lacks reports whether a folder's name has no part of an author's.
func (s *striker) lacks(folder string) bool {
	return s.names.In(folder) == nil && s.names.PartsIn(folder) == nil
}
