//go:build unix

package folder

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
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
	"lanternwick.org/wick/internal/member/home"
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
	h := folderOf(t, map[string]string{"paper.pdf": pdfShowing(own.Host()), "other.pdf": pdfShowing(own.Block.Host())})
	h.Addresses = []claim.Address{own.Block}
	expectStatus(t, h, map[string]int{"/paper.pdf": http.StatusNotFound, "/other.pdf": http.StatusOK})
	h.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return true }
	expectStatus(t, h, map[string]int{"/paper.pdf": http.StatusNotFound})
}

func pdfShowing(text string) string {
	program := fmt.Sprintf("BT /F 9 Tf <%x> Tj ET", text)
	file, table := "%PDF-1.4\n", "xref\n0 5\n0000000000 65535 f \n"
	for i, object := range []string{
		"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Count 1/Kids[3 0 R]>>", "<</Type/Page/Parent 2 0 R/Contents 4 0 R/Resources<</Font<</F<</Subtype/Type1>>>>>>>>",
		fmt.Sprintf("<</Length %d>>\nstream\n%s\nendstream", len(program), program),
	} {
		table += fmt.Sprintf("%010d 00000 n \n", len(file))
		file += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%s%strailer\n<</Root 1 0 R/Size 5>>\nstartxref\n%d\n%%%%EOF\n", file, table, len(file))
}

func TestASitemapGivesNoReaderTheSitesFormerAddress(t *testing.T) {
	h := folderOf(t, map[string]string{"index.html": "<p>Lamps", "sitemap.xml": "<urlset><url><loc>https://lamplighter.example/</loc></url></urlset>"})
	expectStatus(t, h, map[string]int{"/": http.StatusOK, "/sitemap.xml": http.StatusNotFound})
	h.PenNames = func() []string { return []string{"lamplighter.example"} }
	expectStatus(t, h, map[string]int{"/sitemap.xml": http.StatusOK})
}

func TestAFileThatOnlyAnOlderReleaseServedIsHeldBack(t *testing.T) {
	h := folderOf(t, map[string]string{"essay.md": signed})
	agreement := &home.Agreement{}
	h.Allowed = Agreed(func() *home.Agreement { return agreement })
	file := home.AllowedFile{Place: "essay.md", Size: int64(len(signed)), Sum: sha256.Sum256([]byte(signed)), Inherited: true}
	agreement.Add(file)
	expectStatus(t, h, map[string]int{"/essay.md": http.StatusNotFound})
	file.Inherited = false
	agreement.Add(file)
	expectStatus(t, h, map[string]int{"/essay.md": http.StatusOK})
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
