package browser

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzPreferences(f *testing.F) {
	f.Add([]byte(`{"zoom":1.5,"sites":{"http://a.wick":{"at":1},"recent":["http://a.wick/"],"last":"a.wick"}}`))
	f.Add([]byte(`null`))
	f.Fuzz(func(t *testing.T, text []byte) {
		kept := jsonWithoutSites(text)
		if !json.Valid(kept) || bytes.Contains(kept, []byte("a.wick\"")) {
			t.Errorf("%q is kept as %q", text, kept)
		}
	})
}
