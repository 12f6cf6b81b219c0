package folder

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
)

// sandbox shows a part of the member's home at the same place in the router's, and starts the router's process anew.
func sandbox(t *testing.T, bound string) (members, routers string) {
	members, routers = t.TempDir(), t.TempDir()
	for _, home := range []string{members, routers} {
		put(t, &Handler{Path: home}, "Public/site/drafts/essay.txt", home)
	}
	must(t, syscall.Mount(filepath.Join(members, bound), filepath.Join(routers, bound), "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount(filepath.Join(routers, bound), syscall.MNT_DETACH) })
	disk.ProcessBinds = disk.NoteBinds()
	return members, routers
}

func TestWhatTheMemberHasMovedAwayIsNotServedThroughABindMount(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	const file = "Public/site/drafts/essay.txt"
	for name, c := range map[string]struct{ bound, published, url string }{
		"the top":       {"Public/site", "Public/site", "/drafts/essay.txt"},
		"above the top": {"Public", "Public/site", "/drafts/essay.txt"},
		"a subfolder":   {"Public/site/drafts", "Public/site", "/drafts/essay.txt"},
		"one file":      {file, file, "/"},
	} {
		t.Run(name, func(t *testing.T) {
			members, routers := sandbox(t, c.bound)
			publish := func() *Handler {
				return &Handler{Path: filepath.Join(routers, c.published), OneFile: c.published == file}
			}
			h := publish()
			expect := func(when string, served bool) {
				t.Helper()
				for _, h := range []*Handler{h, publish()} {
					if reply := get(h, c.url); (reply.Code == http.StatusOK) != served {
						t.Errorf("%s: %d %q", when, reply.Code, reply.Body)
					}
					if err := h.Check(); errors.Is(err, fs.ErrNotExist) != (!served && name != "a subfolder") {
						t.Errorf("%s: the check gives %v", when, err)
					}
				}
			}
			expect("at first", true)
			must(t, os.Rename(filepath.Join(members, c.bound), filepath.Join(members, "private")))
			expect("renamed", false)
			must(t, os.Rename(filepath.Join(members, "private"), filepath.Join(members, c.bound)))
			expect("renamed back", true)
			must(t, os.RemoveAll(filepath.Join(members, c.bound)))
			put(t, &Handler{Path: members}, file, "anew")
			expect("made anew", false)
		})
	}
}

func TestAnotherFolderThatIsMountedInPlaceOfTheFirstIsServed(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	members, routers := sandbox(t, "Public")
	h := &Handler{Path: filepath.Join(routers, "Public")}
	must(t, h.Check())
	must(t, syscall.Unmount(h.Path, 0))
	must(t, syscall.Mount(filepath.Join(members, "Public/site"), h.Path, "", syscall.MS_BIND, ""))
	if reply := get(h, "/drafts/essay.txt"); reply.Code != http.StatusOK {
		t.Errorf("got %d", reply.Code)
	}
}
