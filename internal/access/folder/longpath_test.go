//go:build unix

package folder

import (
	"os"
	"strings"
	"testing"
)

func TestAPathThatIsTooLongIsNamedAsLeftOut(t *testing.T) {
	h := folderOf(t, map[string]string{"a.txt": "a"})
	root, err := os.OpenRoot(h.Path)
	must(t, err)
	defer root.Close()
	deep := strings.Repeat(strings.Repeat("d", 199)+"/", 20)
	fits, tooLong := deep+strings.Repeat("f", 96), deep+strings.Repeat("g", 97)
	must(t, root.MkdirAll(deep, 0o700))
	must(t, root.WriteFile(fits, []byte("text"), 0o600))
	must(t, root.WriteFile(tooLong, []byte("text"), 0o600))
	expectStatus(t, h, map[string]int{"/" + fits: 200, "/" + tooLong: 404})
	found, err := h.Survey(nil)
	if left := found.LeftOut[ErrLongPath]; err != nil || found.Files != 2 || len(left) != 1 || left[0] != tooLong {
		t.Errorf("%d files count as published, and %d as too long: %v", found.Files, len(left), err)
	}
}
