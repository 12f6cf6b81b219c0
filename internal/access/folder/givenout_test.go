//go:build unix

package folder

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestNoFileGivesOutItsOwnSitesLink(t *testing.T) {
	own := claim.Link{Block: claim.Address{1}, Secret: claim.Secret{2}, Pass: claim.Pass{3}}
	another := claim.Link{Block: claim.Address{9}, Secret: own.Secret}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte("<loc>http://" + own.Host() + "/</loc>"))
	must(t, packer.Close())
	telling := map[string]string{
		"feed.xml":       "<link>http://" + own.Host() + "/</link>",
		"short.md":       "[home](http://" + own.ShortHost() + ")",
		"share.html":     `<a href="?u=http%3A%2F%2F` + strings.ToUpper(own.Host()) + `">`,
		"search.json":    strings.Repeat(" ", 3<<20) + `"http:\/\/7.` + own.Host() + `"`,
		"sitemap.xml.gz": packed.String(),
		"paper.pdf":      "%PDF-1.4\n1 0 obj<</URI(http://" + own.Host() + "/)>>endobj\n%%EOF",
	}
	for name, text := range telling {
		h := folderOf(t, map[string]string{name: text, "links.txt": another.Host() + " " + own.Block.Host()})
		h.Addresses, h.Allowed = []claim.Address{own.Block}, func(string, int64, func(filelist.Sum) bool) bool { return true }
		if ways := leaks(h, name); ways != nil {
			t.Errorf("%s gets out by %q", name, ways)
		}
		expectStatus(t, h, map[string]int{"/links.txt": http.StatusOK})
		if found, err := h.Survey(nil); err != nil || !slices.Equal(found.LeftOut[ErrOwnLink], []string{name}) || found.Files != 1 {
			t.Errorf("the member is told of %+v, %v", found, err)
		}
	}
}

func TestNoNameGivesOutItsOwnSitesLink(t *testing.T) {
	own := claim.Link{Block: claim.Address{1}, Secret: claim.Secret{2}}
	h := folderOf(t, map[string]string{own.Host() + "/index.html": "saved", own.Host() + ".txt": "saved"})
	h.Addresses = []claim.Address{own.Block}
	if ways := leaks(h, own.Host()); ways != nil {
		t.Errorf("it gets out by %q", ways)
	}
}

func TestNoPDFShowsItsOwnSitesLink(t *testing.T) {
	own := claim.Link{Block: claim.Address{1}, Secret: claim.Secret{2}}
	h := folderOf(t, map[string]string{"paper.pdf": fmt.Sprintf("%%PDF-1.4\n1 0 obj<<>>stream\nBT <%x> Tj ET\nendstream endobj\n%%%%EOF", own.Host())})
	h.Addresses = []claim.Address{own.Block}
	var breach error
	if get(h, "/paper.pdf").Code == http.StatusOK {
		breach = errors.New("a page that shows the link is served")
	}
	knownbug.Expect(t, "own-link-is-shown-in-a-pdf", breach)
}

func TestWithoutTheListNoFolderIsListed(t *testing.T) {
	for _, front := range []string{"index.html", "index.php", "uploads/index.md", "amid-a-build.txt"} {
		first := published(t, t.TempDir())
		must(t, os.MkdirAll(filepath.Join(first.Path, "uploads/new"), 0o700))
		put(t, first, front, "front")
		put(t, first, "uploads/new/proof.txt", "proof")
		scanned(t, first)
		for _, h := range []*Handler{first, followerOf(t, first)} {
			h.Listed = false
			expectStatus(t, h, map[string]int{"/uploads/new/": http.StatusNotFound, "/uploads/new/proof.txt": http.StatusOK, filelist.ListPath: http.StatusForbidden})
			h.Listed = true
			expectStatus(t, h, map[string]int{"/uploads/new/": http.StatusOK})
		}
	}
}

func TestAFolderWithOnlyHeldBackFilesIsNotNamed(t *testing.T) {
	for _, name := range []string{"Ada/essay.md", "Ada/index.md", "Ada/2026/essay.md"} {
		first := published(t, t.TempDir())
		for _, directory := range []string{"Ada/2026", "Ada/empty", "empty"} {
			must(t, os.MkdirAll(filepath.Join(first.Path, directory), 0o700))
		}
		put(t, first, name, signed)
		lone := &Handler{Path: first.Path, Listed: true}
		scanned(t, first)
		follower := followerOf(t, first)
		expect := func(named bool) {
			t.Helper()
			for _, h := range []*Handler{lone, first, follower} {
				for _, path := range []string{"/", filelist.ListPath} {
					if body := get(h, path).Body.String(); strings.Contains(body, "Ada") != named || !strings.Contains(body, "empty/") {
						t.Errorf("with %s, %s has:\n%s", name, path, body)
					}
				}
				if status := get(h, "/Ada").Code; (status != http.StatusNotFound) != named {
					t.Errorf("with %s, the folder gives %d", name, status)
				}
			}
		}
		expect(false)
		for _, text := range []string{"clean", signed} {
			put(t, first, name, text)
			scanned(t, first)
			follow(t, follower)
			expect(text != signed)
		}
	}
}

func TestNoLinkOrEmptyFolderShowsTheMembersName(t *testing.T) {
	defer func(own func() []string) { metadata.MemberNames = own }(metadata.MemberNames)
	metadata.MemberNames = func() []string { return []string{"Ada Example"} }
	first := published(t, t.TempDir())
	for _, directory := range []string{"texts", "Ada Example drafts/2026", "ada_example.repo/.git", "empty"} {
		must(t, os.MkdirAll(filepath.Join(first.Path, directory), 0o700))
	}
	put(t, first, "texts/cv.txt", "clean")
	for name, target := range map[string]string{"Ada Example CV.txt": "texts/cv.txt", "Ada Example poems": "texts", "plain.txt": "texts/cv.txt"} {
		must(t, os.Symlink(target, filepath.Join(first.Path, name)))
	}
	scanned(t, first)
	lone := &Handler{Path: first.Path, Listed: true}
	for _, h := range []*Handler{lone, first, followerOf(t, first)} {
		for _, path := range []string{"/", filelist.ListPath} {
			if body := get(h, path).Body.String(); strings.Contains(strings.ToLower(body), "ada") || !strings.Contains(body, "empty/") || !strings.Contains(body, "plain.txt") {
				t.Errorf("%s has:\n%s", path, body)
			}
		}
		for _, path := range []string{"/Ada%20Example%20CV.txt", "/Ada%20Example%20poems/cv.txt", "/Ada%20Example%20drafts/"} {
			if status := get(h, path).Code; status != http.StatusNotFound {
				t.Errorf("%s gives %d", path, status)
			}
		}
	}
	signing := &Handler{Path: first.Path, Listed: true, PenNames: func() []string { return []string{"Ada Example"} }}
	if body := get(signing, "/").Body.String(); !strings.Contains(body, "Ada Example CV.txt") || !strings.Contains(body, "Ada Example drafts") {
		t.Errorf("under that pen name, the list has:\n%s", body)
	}
}

func TestAFoldersRedirectIsNotKept(t *testing.T) {
	if reply := get(site(t), "/essays"); reply.Code != http.StatusMovedPermanently || reply.Header().Get("Cache-Control") != "no-cache" {
		t.Errorf("%d %v", reply.Code, reply.Header())
	}
}
