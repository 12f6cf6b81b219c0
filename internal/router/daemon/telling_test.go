package daemon

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/store"
)

// Such a disk may be an old copy, and the file may have come since.
func TestADiskFromBeforeFilesWereHeldBackServesNoneThatNamesItsAuthor(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	host, essays := owner.hold(0), folderOn(t, 80)
	check(t, os.WriteFile(filepath.Join(essays.Folder, "signed.md"), []byte("---\nauthor: Ada Quill\n---\ntext"), 0o600))
	served := func(name string) bool {
		conn, err := reader.Dial(t.Context(), "tcp", host, 80)
		if err != nil {
			return false
		}
		defer conn.Abort()
		_, _ = io.WriteString(conn, "GET /"+name+" HTTP/1.0\r\n\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	}
	check(t, os.WriteFile(filepath.Join(essays.Folder, "plain.md"), []byte("text"), 0o600))
	owner.befriend(reader, reader.status().Listen)
	owner.stop()
	state := owner.onDisk()
	state.Blocks[0].Publish(essays)
	state.Version, state.Granted = 2, nil
	old, err := json.Marshal(state)
	check(t, err)
	check(t, store.WriteFile(owner.dir.Path("state.json"), old))
	owner = start(t, owner.dir, Options{})
	eventually(t, "the folder is served", func() bool { return served("plain.md") })
	if served("signed.md") {
		t.Error("the file is served")
	}
	eventually(t, "the status names it", func() bool {
		status, err := owner.Status(t.Context())
		return err == nil && status.Blocks[0].Services[0].HeldBack.Count == 1
	})
}
