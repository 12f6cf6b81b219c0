package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAPenNameHoldsBackNoFileOfItsSite(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		site := filepath.Join(filepath.Dir(o.folder), "essays")
		o.check(os.Mkdir(site, 0o700))
		const signed = "---\nauthor: Ada Quill\n---\n"
		o.write("essays/tides.txt", signed+"The tdies")
		o.says(o.editor, 0, `tides.txt: an author ("Ada Quill")`, "publish", site)
		link := o.run(o.editor, "publish", site)
		expect := func(want string) {
			t.Helper()
			time.Sleep(20 * time.Second)
			page, err := o.writer.Get(o.ctx, "http", link+"tides.txt")
			if err != nil {
				page = []byte(err.Error())
			}
			if !strings.Contains(string(page), want) {
				t.Fatalf("got %.80q, want %q", page, want)
			}
		}
		expect("404")
		o.says(o.editor, 0, `No file there has the name "Ada Quil"`, "allow", "--name", "Ada Quil", site)
		o.run(o.editor, "allow", "--name", "“ada  quill”", site)
		o.write("essays/tides.txt", signed+"The tides <!-- ask Joanna -->")
		expect("404")
		o.write("essays/tides.txt", signed+"The tides.")
		expect("The tides.")
		o.says(o.editor, 1, "--undo --name", "allow", "--undo", filepath.Join(site, "tides.txt"))
		o.says(o.writer, 0, "Delivered", "send", filepath.Join(site, "tides.txt"), o.link, "--name", "Ada Quill")

		// While the folder is away, a second router serves the file for just as long as the name is allowed.
		o.run(o.second, "holder", "join", o.run(o.editor, "holder", "invite", "essays"), o.kept)
		o.check(os.Rename(site, site+"-away"))
		expect("The tides.")
		o.run(o.editor, "allow", "--undo", "--name", "Ada Quill", site)
		time.Sleep(20 * time.Second)
		o.editor.Kill()
		expect("404")
	})
}
