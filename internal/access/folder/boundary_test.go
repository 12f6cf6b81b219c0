//go:build unix

package folder

import (
	"io"
	"mime"
	"mime/multipart"
	"testing"
)

func TestSeveralRangesAreAlwaysTheSameAnswer(t *testing.T) {
	one, other := get(site(t), "/poem.txt", "Range", "bytes=1-2,6-"), get(site(t), "/poem.txt", "Range", "bytes=1-2,6-")
	kind := one.Header().Get("Content-Type")
	if kind != other.Header().Get("Content-Type") || one.Body.String() != other.Body.String() {
		t.Errorf("one holder gave %q, and another %q", one.Body, other.Body)
	}
	_, parameters, err := mime.ParseMediaType(kind)
	must(t, err)
	parts := multipart.NewReader(one.Body, parameters["boundary"])
	for _, want := range []string{"12", "6789"} {
		part, err := parts.NextPart()
		must(t, err)
		if got, err := io.ReadAll(part); string(got) != want || err != nil {
			t.Errorf("a part has %q and %v", got, err)
		}
	}
}
