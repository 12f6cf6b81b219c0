package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestTheInboxFormInBrowsers(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		folder := filepath.Join(t.TempDir(), "submissions")
		w, editor, writer := newPair(t)
		link := w.run(editor, "inbox", folder, "--max-size", "1MB")
		d := w.openHome(writer, kind)
		d.Value(fmt.Sprintf("setTimeout(() => location = %q)", link))
		d.Await("document.title", "Send a file")
		for size, answer := range map[int]string{900e3: "Delivered: Глава 1.txt", 5e6: "too large"} {
			// No test can work the system's dialog.
			d.Value(fmt.Sprintf(`(chosen = new DataTransfer, chosen.items.add(new File(["x".repeat(%d)], "Глава 1.txt")), file.files = chosen.files, file.focus())`, size))
			d.Press("Send")
			d.Shows(answer)
		}
		if content, err := os.ReadFile(filepath.Join(folder, "Глава 1.txt")); len(content) != 900e3 {
			t.Errorf("the inbox has %d bytes: %v", len(content), err)
		}
	})
}
