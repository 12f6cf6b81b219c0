package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (d *desk) sample(name string) string {
	document, err := os.ReadFile("../access/manuscript/testdata/" + name)
	d.check(err)
	return string(document)
}

func TestThePageOfADocumentReplacesNoFileAndIsTheOneThatWasShown(t *testing.T) {
	d := newDesk(t)
	d.write("essays/salt.md", "Her own")
	folder := d.publishes("essays/salt.odt", d.sample("libreoffice.odt"))
	shown := d.open("sites").click("Make a page of it").shows("[name removed]", "the paragraphs that begin")
	shown.click("Keep it").shows("Written by Joanna Realname")
	for range 2 {
		shown.press("Publish this page").shows("salt-2.md")
	}
	d.write("essays/salt.odt", d.sample("libreoffice.odt")[:9000])
	shown.press("Publish this page").shows(refused, "has changed")
	d.open(shown.address).shows("it is damaged").lacks("Publish this page")
	own, _ := os.ReadFile(folder + "/salt.md")
	if pages, _ := filepath.Glob(folder + "/*.md"); len(pages) != 2 || string(own) != "Her own" {
		t.Errorf("the folder has %q, and her text is %q", pages, own)
	}
}

func TestAFileThatHasGainedANameSinceItWasShownIsNotSent(t *testing.T) {
	d := newDesk(t)
	folder := d.write("a.md", signedBy("Pen Name"))
	page := d.open("inbox").click("Send a file").press("Go there", "at", folder).click("a.md").shows("Pen Name")
	d.write("a.md", signedBy("Jo Real"))
	page.press("Send it as it is", "link", pastedLink.Host()).shows(refused, "names something else").lacks("What you have sent")
}

func TestPublishingNamesOnlyTheFirstFilesThatAreHeldBack(t *testing.T) {
	d := newDesk(t)
	for i := range 25 {
		d.write(fmt.Sprint("archive/", i, ".md"), signedBy("Ada"))
	}
	if said := d.wick("publish", d.top+"/archive"); strings.Count(said, ".md") != 20 || !strings.Contains(said, "and 5 more") || !strings.Contains(said, "--always") {
		t.Error(said)
	}
}
