package daemon

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

// An old disk from before files were held back lets all through, until it hears that its member has held one back since.
func TestANoticeEndsAnInheritanceThatIsNotYetRecorded(t *testing.T) {
	owner, reader := pair(t, Options{})
	host, essays := owner.hold(0), folderOn(t, 80)
	check(t, os.WriteFile(filepath.Join(essays.Folder, "signed.md"), []byte("---\nauthor: Ada Quill\n---\ntext"), 0o600))
	served := func() bool {
		conn, err := reader.Dial(t.Context(), "tcp", host, 80)
		if err != nil {
			return false
		}
		defer conn.Abort()
		_, _ = io.WriteString(conn, "GET /signed.md HTTP/1.0\r\n\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	}
	owner.enforcing.Lock()
	owner.write(func(s *home.State) {
		s.Blocks[0].Publish(essays)
		s.Unscreened = []home.Path{home.Path(essays.Folder)}
	})
	release := owner.hangDisk()
	owner.enforcing.Unlock()
	eventually(t, "the file is served as before the upgrade", served)

	owner.give(owner.noticesOf(func(s *home.State) { s.Reconsider(essays.Folder) })[0])
	eventually(t, "it is held back", func() bool { return !served() })
	release()
	eventually(t, "that is stored", func() bool { return len(owner.onDisk().Losses) > 0 })
	check(t, owner.dir.Inherit(essays.Folder, []home.AllowedFile{{Place: "signed.md"}})) // a survey that ends late
	if allowed, err := owner.dir.Allowed(); err != nil || len(allowed.Folders) > 0 || served() {
		t.Errorf("it is allowed again: %+v, %v", allowed, err)
	}
}
