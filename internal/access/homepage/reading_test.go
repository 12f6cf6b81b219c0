package homepage

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestALinkPastedIntoTheSearchBoxIsOpened(t *testing.T) {
	host := claim.BlockKey{1}.MainLink(claim.Network{}).Host()
	link := "http://" + host
	for typed, want := range map[string]string{
		"<" + link + "/>.": link + "/", "“" + link + "/A.txt”,": link + "/A.txt", strings.ToUpper(link): link, "(" + host + ")": link,
		"> " + link[:40] + " > " + link[40:]: link, link + "/draft(2)": link + "/draft(2)", "HTTP://ada.wick/": "HTTP://ada.wick/",
		"Here is my site: " + link + "/a.md. Enjoy!": link + "/a.md", "https://" + host + "/": link + "/",
		"on lamps": "", "about ada.wick": "",
	} {
		if got, ok := typedLink(typed); ok != (want != "") || ok && got != want {
			t.Errorf("%q gives %q, %t", typed, got, ok)
		}
	}
}
