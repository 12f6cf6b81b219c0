//go:build unix

package folder

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

func editedNames() []string {
	steps := []string{"a", "b", "index.md", "index.php"}
	var names []string
	for _, outer := range steps {
		names = append(names, outer)
		for _, inner := range steps {
			names = append(names, outer+"/"+inner)
		}
	}
	return names
}

func editAtRandom(random *rand.Rand, top string) (story string) {
	names := editedNames()
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 1 + random.IntN(3) {
		name, other := pick(names...), pick(names...)
		act, at := pick("write", "write", "sign", "delete", "move", "link", "mkdir"), filepath.Join(top, name)
		story += fmt.Sprintf("%s %s (%s)\n", act, name, other)
		_ = os.MkdirAll(filepath.Dir(at), 0o700) // what the folder's shape rules out just fails
		switch act {
		case "write":
			_ = os.WriteFile(at, []byte(pick("one", "two", "three")), 0o600)
		case "sign":
			_ = os.WriteFile(at, []byte(signed), 0o600)
		case "delete":
			_ = os.RemoveAll(at)
		case "move":
			_ = os.Rename(at, filepath.Join(top, other))
		case "link":
			_ = os.Symlink(filepath.Join(top, other), at)
		case "mkdir":
			_ = os.Mkdir(at, 0o700)
		}
	}
	return story
}

// A request, a scan and a follower work out each answer in their own ways.
func TestAfterAnyEditsTheFirstHolderAnswersAsItsFollowerWill(t *testing.T) {
	long.Test(t)
	names := editedNames()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		first := published(t, t.TempDir())
		follower, story := followerOf(t, first), ""
		for range 25 {
			story += editAtRandom(random, first.Path)
			unlisted := hasUnlistedLink(first.Path)
			answers := func(h *Handler) (all []string) {
				for _, name := range append(slices.Clone(names), "") {
					for _, path := range []string{"/" + name, "/" + name + "/"} {
						if reply := get(h, path); !unlisted || name == "" {
							all = append(all, fmt.Sprint(path, " ", reply.Code, reply.Header().Get("ETag")))
						}
					}
				}
				return all
			}
			before := answers(first)
			time.Sleep(time.Duration(random.IntN(2)) * disk.FineTick) // so that some files are remembered
			follow(t, follower)
			for who, after := range map[string][]string{"after a scan": answers(first), "at the follower": answers(follower)} {
				for i := range before {
					if before[i] != after[i] || strings.Contains(before[i], fmt.Sprint(" ", http.StatusServiceUnavailable)) {
						t.Fatalf("seed %d: %s, but %s %s, after\n%s", seed, before[i], who, after[i], story)
					}
				}
			}
			fresh := &Handler{Path: first.Path, Listed: true}
			if got, want := get(follower, filelist.ListPath).Body.String(), get(fresh, filelist.ListPath).Body.String(); got != want {
				t.Fatalf("seed %d: the list is\n%swant\n%safter\n%s", seed, got, want, story)
			}
		}
	}
}

// hasUnlistedLink reports whether a link may lead to a folder around it, or lie behind another, so that only the first holder follows it.
func hasUnlistedLink(top string) (may bool) {
	_ = filepath.WalkDir(top, func(path string, e fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && info.IsDir() && e.Type() == fs.ModeSymlink && filepath.Dir(path) != top {
			may = true
		}
		return nil
	})
	return may
}
