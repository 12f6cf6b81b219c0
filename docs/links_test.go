package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

var (
	link        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

func anchors(page []byte) (all []string) {
	for _, match := range heading.FindAllSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return all
}

// pagesIn returns the Markdown files in and below a folder.
func pagesIn(t *testing.T, folder string) (pages []string) {
	t.Helper()
	err := filepath.WalkDir(folder, func(file string, _ fs.DirEntry, err error) error {
		if filepath.Ext(file) == ".md" {
			pages = append(pages, file)
		}
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("%s has %d pages: %v", folder, len(pages), err)
	}
	return pages
}

func read(t *testing.T, page string) string {
	t.Helper()
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func deadLinks(t *testing.T, pages ...string) (dead []string) {
	t.Helper()
	for _, page := range pages {
		for _, match := range link.FindAllStringSubmatch(read(t, page), -1) {
			target := page
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(page), match[1])
			}
			_, err := os.Stat(target)
			if content, _ := os.ReadFile(target); err != nil || match[2] != "" && !slices.Contains(anchors(content), match[2]) {
				dead = append(dead, page+": "+match[0][1:])
			}
		}
	}
	return dead
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, dead := range deadLinks(t, append(pagesIn(t, "."), "../README.md", "../CHANGELOG.md")...) {
		t.Error(dead, "leads nowhere")
	}
}

func TestThePackagesManualHasNoDeadLinks(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("packages are built on Linux")
	}
	folder := t.TempDir()
	out, err := exec.Command("../packaging/manual", folder).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	pages := pagesIn(t, folder)
	if want := len(pagesIn(t, ".")); len(pages) != want {
		t.Errorf("the package has %d of %d pages", len(pages), want)
	}
	for _, dead := range deadLinks(t, pages...) {
		t.Error(dead, "leads nowhere")
	}
}

func TestADeadLinkIsNoticed(t *testing.T) {
	page := filepath.Join(t.TempDir(), "a.md")
	if err := os.WriteFile(page, []byte("# A title\n\n[good](a.md#a-title), [no page](b.md), [no heading](#another)\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if dead := deadLinks(t, page); !slices.Equal(dead, []string{page + ": (b.md)", page + ": (#another)"}) {
		t.Errorf("the dead links are %q", dead)
	}
}
