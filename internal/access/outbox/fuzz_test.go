package outbox

import (
	"io"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/inbox"
)

func FuzzEntry(f *testing.F) {
	f.Add(`{"version":1,"host":"a.wick","name":"a.txt","size":4}`+"\ntext", `{"reached":1}`, `["b.wick"]`)
	f.Add(`{"version":1,"size":-1}`+"\ntext", "null", "[]")
	f.Fuzz(func(t *testing.T, entry, note, hosts string) {
		o, id := Outbox{path: t.TempDir()}, inbox.ID{1}
		for suffix, text := range map[string]string{"": entry, noteSuffix: note, hostsSuffix: hosts} {
			if err := os.WriteFile(o.pathOf(id)+suffix, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		entries, err := o.List()
		if (len(entries) == 0) != (err != nil) {
			t.Fatalf("it lists %v, with the error %v", entries, err)
		}
		for _, e := range entries {
			var content []byte
			_ = e.withContent(o.pathOf(id), func(r *io.SectionReader) (err error) { content, err = io.ReadAll(r); return err })
			if _, stored, _ := strings.Cut(entry, "\n"); len(e.Hosts) == 0 || !strings.HasPrefix(stored, string(content)) {
				t.Errorf("it would send %q to %q", content, e.Hosts)
			}
		}
	})
}
