package e2e

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

// choose puts a file into the form, as its dialogue would.
func (d desk) choose(name, text string) {
	d.Value(fmt.Sprintf(`(chosen => (chosen.items.add(new File([%q], %q)), document.getElementById("file").files = chosen.files, 1))(new DataTransfer())`, text, name))
}

func TestAnInboxsFormInWicksBrowserChecksAndSealsTheFile(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		const signed = "---\nauthor: Ada Quill\n---\nA poem.\n"
		w, editor, writer := newPair(t)
		folder := filepath.Join(w.TempDir(), "inbox")
		link := w.run(editor, "inbox", folder)
		d := w.openHome(writer, kind)
		d.Submit("Search what", link)
		d.Await("location.host + document.title", "wick.internalSend a file")
		refused := func(name, text string) {
			d.choose(name, text)
			d.Press("Send")
			d.says("Nothing was sent", name+" names an author")
			if files, _ := filepath.Glob(folder + "/*.md"); files != nil {
				t.Fatalf("the inbox has %q", files)
			}
		}
		refused("poem.md", signed)
		d.picture("upload")
		d.Type("Send that file as it is", " ")
		refused("poem.md", strings.Replace(signed, "Ada Quill", "Jo Real", 1)) // her word was for other names
		d.Type("Send that file as it is", " ")
		d.choose("poem.md", strings.Replace(signed, "Ada Quill", "Jo Real", 1))
		d.Press("Send")
		d.says("Delivered: poem.md")
		d.choose("plain.txt", "A poem.")
		d.Press("Send")
		d.says("Delivered: plain.txt")
		files, _ := filepath.Glob(folder + "/[^.]*")
		if left, _ := filepath.Glob(writer.Dir + "/sending-*"); len(files) != 2 || left != nil {
			t.Errorf("the inbox has %q, and the sender has kept %q", files, left)
		}
	})
}

func wordDocument(author, text string) string {
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for name, content := range map[string]string{
		"docProps/core.xml": `<coreProperties xmlns:dc="http://purl.org/dc/elements/1.1/"><dc:creator>` + author + `</dc:creator></coreProperties>`,
		"word/document.xml": `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t>` + text + `</w:t></w:r></w:p></w:body></w:document>`,
	} {
		part, _ := archive.Create(name)
		_, _ = part.Write([]byte(content))
	}
	_ = archive.Close()
	return out.String()
}

func TestACorrectedDocumentReplacesItsPageAndWaitsNoLonger(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		w, owner, reader := newPair(t)
		folder, host := w.publishAs(owner, "essays", map[string]string{"moth.txt": "A moth"})
		w.write(folder+"/Night notes.docx", wordDocument("Анна Иванова", "Письмо Анны Ивановой"))
		w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Services[0].HeldBack.Count > 0 }))
		d := w.openHome(owner, kind)
		waiting := func(want string) {
			t.Helper()
			if got := d.Value(`"[" + (document.querySelector(".badge")?.firstChild.textContent ?? "") + "]"`); got != want {
				t.Errorf("%s files wait, and not %s", got, want)
			}
		}
		d.Press("Your sites")
		waiting("[1]")
		d.Press("Make a page of")
		d.says("still has a part of an author's name", "Анны", "Ивановой")
		d.Press("Publish this page")
		d.says("Readers get its page, Night notes.md")
		waiting("[]")

		w.write(folder+"/Night notes.docx", wordDocument("Анна Иванова", "The lamp burns"))
		d.Press("Your sites")
		waiting("[1]")
		d.Press("Make a page of")
		d.picture("replace")
		d.Press("Replace that page")
		d.says("Readers now get the new page", "Night notes.md.bak")
		waiting("[]")
		w.reads(reader, host, "Night%20notes.md", "The lamp burns\n")
		w.reads(reader, host, "Night%20notes.md.bak", "")
		if kept, _ := os.ReadFile(folder + "/Night notes.md.bak"); !bytes.Contains(kept, []byte("Письмо")) {
			t.Errorf("the earlier page is now %q", kept)
		}
	})
}

func TestARevocationStaysOnThePageUntilTheMeshHasHeardOfIt(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		const untold, name = "of which other routers have yet to hear", "letters-from-the-harbour-at-night-and-other-essays"
		w, owner, friend := newPair(t)
		folder, _ := w.publishAs(owner, name, nil)
		w.run(owner, "link", "add", name, "cy")
		d := w.openHome(owner, kind)
		d.Press("Your sites")
		friend.Kill()
		w.check(owner.Await(w.ctx, func(s control.Status) bool { return !s.FriendUp() }))
		d.Type("Revoke the link of cy", "\n")
		d.Press("Revoke it for good")
		d.Press("Your sites")
		d.says(untold)
		d.picture("untold")
		w.check(friend.Start(w.ctx))
		w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Untold == 0 }))
		if d.Press("Your sites"); strings.Contains(d.says(), untold) {
			t.Error("the line has stayed")
		}

		w.run(owner, "unpublish", folder)
		d.Press("Publish a folder")
		d.Submit("The folder's path", folder)
		d.says("Put " + name)
		const phone = 390
		narrowed := fmt.Sprintf(`(main => (main.style.width = "%dpx", main.scrollWidth))(document.querySelector("main"))`, phone)
		if width, _ := strconv.Atoi(d.Value(narrowed)); width != phone {
			t.Errorf("on a phone the page is %d pixels wide", width)
		}
	})
}
