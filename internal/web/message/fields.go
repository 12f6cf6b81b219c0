package message

import (
	"net/http"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A Field is one named value of a head or a trailer.
type Field struct {
	Name  string // in canonical form; empty for a line of an answer that is no field
	Value string
	line  string // as it came, until it is edited
}

// Fields are those of a head or a trailer, in their order. Their methods take names in canonical form.
type Fields []Field

// An Edit returns a field's new value, or false to drop the field.
type Edit func(name, value string) (edited string, keep bool)

// IsForwarding reports whether a field is one in which a proxy names its client.
func IsForwarding(name string) bool {
	return name == "Forwarded" || strings.HasPrefix(name, "X-Forwarded-")
}

// Values returns the value of each field with that name.
func (fs Fields) Values(name string) (values []string) {
	for _, f := range fs {
		if f.Name == name {
			values = append(values, f.Value)
		}
	}
	return values
}

// Has reports whether there is a field with that name.
func (fs Fields) Has(name string) bool { return fs.index(name) >= 0 }

// Get returns the value of the first field with that name, or "".
func (fs Fields) Get(name string) string {
	if i := fs.index(name); i >= 0 {
		return fs[i].Value
	}
	return ""
}

func (fs Fields) index(name string) int {
	return slices.IndexFunc(fs, func(f Field) bool { return f.Name == name })
}

// Tokens returns the members of a field that is a list.
func (fs Fields) Tokens(name string) (tokens []string) {
	for token := range strings.SplitSeq(strings.Join(fs.Values(name), ","), ",") {
		token = textproto.TrimString(token)
		if token != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// HasToken reports whether a field that is a list has a member, in any case.
func (fs Fields) HasToken(name, token string) bool {
	return httpguts.HeaderValuesContainsToken(fs.Values(name), token)
}

// Add appends a field.
func (fs *Fields) Add(name, value string) { *fs = append(*fs, Field{Name: name, Value: value}) }

// Set leaves one field with that name, in the place of the first.
func (fs *Fields) Set(name, value string) {
	found := false
	fs.Edit(func(other, old string) (string, bool) {
		if other != name {
			return old, true
		}
		first := !found
		found = true
		return value, first
	})
	if !found {
		fs.Add(name, value)
	}
}

// Del drops all fields with those names.
func (fs *Fields) Del(names ...string) {
	*fs = slices.DeleteFunc(*fs, func(f Field) bool { return slices.Contains(names, f.Name) })
}

// DelTokens drops members of a field that is a list, and the field if none is left.
func (fs *Fields) DelTokens(name string, unwanted func(token string) bool) {
	tokens := fs.Tokens(name)
	switch kept := slices.DeleteFunc(slices.Clone(tokens), unwanted); len(kept) {
	case len(tokens):
	case 0:
		fs.Del(name)
	default:
		fs.Set(name, strings.Join(kept, ", "))
	}
}

// Edit passes each field through edit. One whose value stays keeps its bytes.
func (fs *Fields) Edit(edit Edit) {
	kept := (*fs)[:0]
	for _, f := range *fs {
		value, keep := edit(f.Name, f.Value)
		if value != f.Value {
			f.Value, f.line = value, ""
		}
		if keep {
			kept = append(kept, f)
		}
	}
	*fs = kept
}

// Header returns a copy of the fields for net/http.
func (fs Fields) Header() http.Header {
	header := make(http.Header, len(fs))
	for _, f := range fs {
		if f.Name != "" {
			header[f.Name] = append(header[f.Name], f.Value)
		}
	}
	return header
}

var withoutLineEnds = strings.NewReplacer("\r", " ", "\n", " ")

func (fs Fields) appendTo(text []byte) []byte {
	for _, f := range fs {
		if f.line != "" {
			text = append(text, f.line...)
		} else if f.Name != "" {
			text = append(text, f.Name+": "+withoutLineEnds.Replace(f.Value)+"\r\n"...)
		}
	}
	return text
}

// parseFields takes whole lines. With strict, it leaves no line that two programs could take for different fields.
// That is for what clients send. Answers pass as leniently as browsers read them.
func parseFields(text string, strict bool) (fs Fields, _ error) {
	for line := range strings.Lines(text) {
		content := strings.TrimSuffix(line[:len(line)-1], "\r")
		name, value, named := strings.Cut(content, ":")
		if !strict {
			name = strings.TrimRight(name, " \t") // RFC 9112, 5.1
		}
		switch {
		case strict && strings.ContainsAny(content, "\r\x00"):
			return nil, ErrMalformed
		case len(fs) > 0 && (line[0] == ' ' || line[0] == '\t'): // RFC 9112, 5.2
			last := &fs[len(fs)-1]
			last.Value, last.line = textproto.TrimString(last.Value+" "+textproto.TrimString(content)), last.line+line
			if strict {
				last.line = ""
			}
		case named && httpguts.ValidHeaderFieldName(name):
			fs = append(fs, Field{textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value), line})
		case strict:
			return nil, ErrMalformed
		default:
			fs = append(fs, Field{Value: content, line: line})
		}
	}
	return fs, nil
}
