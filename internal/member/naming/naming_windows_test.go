package naming

import (
	"slices"
	"testing"

	"golang.org/x/sys/windows"
)

func TestAQuotedPathIsOneArgumentOnWindows(t *testing.T) {
	for _, name := range []string{`C:\users\me\essays`, `C:\My Essays\`, `D:\`, `\\box\share`, "Ada's & Ben's", "ben"} {
		if got, err := windows.DecomposeCommandLine("wick " + Quote(name) + " --list"); err != nil || !slices.Equal(got[1:], []string{name, "--list"}) {
			t.Errorf("%s is read as %q: %v", Quote(name), got, err)
		}
	}
}

func TestAPathIsPrintedAsItIsOnWindows(t *testing.T) {
	if path := `C:\My Essays`; Printable(path) != path || Printable(path+"\x1b") != `"C:\\My Essays\x1b"` {
		t.Error(Printable(path), Printable(path+"\x1b"))
	}
}
