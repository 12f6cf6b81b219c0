package metadata

import "testing"

func TestAnAccountsNameInAnAddressIsFound(t *testing.T) {
	for _, c := range []struct{ name, text, want string }{
		{"a.htm", `<img src="file:///C:/Users/Jo%20Real/Pictures/a.gif">`, "Jo Real"},
		{"a.htm", `<a href=file:///home/jo/a.html>`, "jo"},
		{"a.htm", `<p style="background: url('/home/jo/Pictures/a.png')">`, "jo"},
		{"a.md", `![](C:\Users\Jo Real\AppData\a.png)`, "Jo Real"},
		{"a.md", "![a][1]\n\n[1]: /Users/jo/Desktop/a.png", "jo"},
		{"a.docx", zipped("word/_rels/settings.xml.rels", `<Relationship Target="file:///C:\Users\jo\AppData\Normal.dotm"/>`), "jo"},
		{"a.htm", `<a href="/home/about/">Home</a> <a href="/users/ada/posts">Ada</a> <a href="http://a.wick/home/jo/Documents/">`, ""},
		{"a.htm", `<img src="C:\Users\Public\a.png"> Look in C:\Users\you\Documents.`, ""},
		{"a.md", "Write `![](/home/you/Pictures/a.png)`.", ""},
	} {
		if got := findNames(c.name, c.text); got.Names != c.want || (got == Traces{}) != (c.want == "") {
			t.Errorf("%.200q: %#v", c.text, got)
		}
	}
}
