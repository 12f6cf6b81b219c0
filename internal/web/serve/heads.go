package serve

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

// carriesRequests matches the upgrades behind which a visitor could send requests that the router does not read.
var carriesRequests = regexp.MustCompile(`(?i)^(?:h[23]|(?:https?|tls)\b)`)

// lines has all the edits of a request's head, unless the program is told its reader.
func (v *visit) lines() message.Lines {
	return message.Lines{Edit: v.editLine, Settled: v.settled, Awaits: func(line message.Line) bool {
		_, inLink := v.mask.settled(line, false)
		return inLink || v.site.web.Load()
	}}
}

func (v *visit) editLine(line message.Line) []byte {
	if string(line.Text) == message.EditedMark {
		return nil
	}
	if line.First {
		v.asksForPage = slices.ContainsFunc(strings.Fields(string(line.Text)), namesAPage)
	} else if slices.Contains(v.narrowedFields(), line.Name) {
		line.Text = line.Edited(v.narrow)
	}
	return v.mask.hide(line.Text)
}

func (v *visit) settled(line message.Line) int {
	if !line.First && v.site.Unsaid && bytes.HasPrefix([]byte(message.EditedMark), line.Text) {
		return 0
	}
	if !line.First && slices.ContainsFunc(v.narrowedFields(), func(name string) bool {
		return name == line.Name || len(line.Text) <= len(name) && strings.EqualFold(name[:len(line.Text)], string(line.Text))
	}) {
		return 0
	}
	n, _ := v.mask.settled(line, !line.First || bytes.IndexByte(line.Text, '/') >= 0)
	return n
}

// narrowedFields returns the fields of the present request in which a visitor could ask for an answer that the router cannot read.
func (v *visit) narrowedFields() []string {
	switch {
	case v.site.Insist:
		return nil
	case v.asksForPage:
		return []string{"Upgrade", "Accept-Encoding"}
	}
	return []string{"Upgrade"}
}

// narrow is a message.Edit that takes such offers out.
func (v *visit) narrow(name, value string) (string, bool) {
	if !slices.Contains(v.narrowedFields(), name) {
		return value, true
	}
	field := message.Fields{{Name: name, Value: value}}
	field.DelTokens(name, func(offer string) bool {
		if name == "Upgrade" {
			return carriesRequests.MatchString(offer)
		}
		coding, _, _ := strings.Cut(offer, ";")
		return !canUnpack(coding)
	})
	return field.Get(name), field.Has(name)
}
