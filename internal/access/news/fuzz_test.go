package news

import (
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func FuzzQuery(f *testing.F) {
	f.Add("Café, STRAẞE \u200bﬁn\xff")
	f.Fuzz(func(t *testing.T, typed string) {
		if q := ParseQuery(typed); q.Matches(typed) != (len(q) > 0) || q.Matches("") {
			t.Errorf("%q is read as %q", typed, q)
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(`{"version":1,"title":"a","seen":"AAAAAAAAAAAAAAAAAAAA"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored record
		_ = store.DecodeJSON("", data, &stored, recordVersion)
		if e := stored.marked([]Entry{{id: "never seen"}})[0]; e.Mark != New {
			t.Errorf("%q hides an entry", data)
		}
	})
}
