package inbox

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestTheFormStopsAtAFileThatNamesItsAuthor(t *testing.T) {
	signed := parcel{"poem.md", "---\nauthor: Ada Example\n---\nA poem.\n"}
	if metadata.Find(signed.name, io.NewSectionReader(strings.NewReader(signed.text), 0, int64(len(signed.text)))) == (metadata.Traces{}) {
		t.Fatal("wick send would not stop at this file either")
	}
	f, h := newFolder(t)
	var breach error
	if status, _ := ask(h, signed.form()); status == http.StatusOK {
		expectFiles(t, f, signed.name+"="+signed.text)
		breach = errors.New("the inbox has the file with its author's name")
	}
	knownbug.Expect(t, "inbox-form-in-another-browser", breach)
}
