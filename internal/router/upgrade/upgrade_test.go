package upgrade

import (
	"crypto/sha256"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// The samples were written by each release's own program, in e2e.TestEarlierReleasesUpgradeInPlace with -samples.
// r0 is the first holder. The follower r2 and the mirror have missed an edit, an undo and a deletion.
type sample struct {
	testing.TB
	top       string
	state     *home.State // the first holder's
	following *home.Following
}

func must[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func sampleOf(t testing.TB, release string) *sample {
	s := &sample{TB: t, top: t.TempDir()}
	if err := os.CopyFS(s.top, os.DirFS(filepath.Join("testdata", release))); err != nil {
		t.Fatal(err)
	}
	stateOf := func(router string) *home.State {
		return must[*home.State](t)(must[*home.Dir](t)(home.Open(s.path(router))).State())
	}
	s.state, s.following = stateOf("r0"), &stateOf("r2").Follows[0]
	s.following.Folder = home.Path(s.path("copy-r2"))
	return s
}

func (s *sample) path(name string) string { return filepath.Join(s.top, name) }

func (s *sample) first() *Site {
	return must[*Site](s)(First(s.path("r0"), &s.state.Blocks[0], s.following.Offer.Folders()))
}

func (s *sample) follower() *Site {
	return must[*Site](s)(Follower(s.Context(), s.path("r2"), s.following))
}

func (s *sample) token() string {
	return strings.Split(string(must[[]byte](s)(os.ReadFile(s.path("mirror/.wick-mirror/list")))), "\n")[1]
}

func text(s string) edition.Content {
	return edition.Content{Kind: edition.File, Size: int64(len(s)), Sum: sha256.Sum256([]byte(s))}
}

var (
	essays, pictures = home.Port{Port: 80}, home.Port{Port: 81}
	directory        = edition.Content{Kind: edition.Directory}
)

func expectList(t *testing.T, site *Site, port home.Port, want map[string]edition.Content) {
	t.Helper()
	if got := maps.Collect(site.Edition().List(folderAt(port))); !maps.Equal(got, want) {
		t.Errorf("port %d has %v", port.Port, got)
	}
}

func TestAFollowerImportsItsCopy(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.3.1", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			site := sampleOf(t, release).follower()
			expectList(t, site, essays, map[string]edition.Content{
				"lamps.txt": text("On lamps"), "oil.txt": text("On oil, revised"), "draft.txt": text("Not yet"), "old/": directory, "old/wicks.txt": text("On wicks"),
			})
			if release != "0.3.0" {
				expectList(t, site, pictures, map[string]edition.Content{"moth.txt": text("A moth")})
			}
			if remembers := site.Edition().At(edition.Path{Folder: folderAt(essays), Name: "oil.txt"}).LeftBehind(text("On oil")); remembers != (release == "0.4.0") {
				t.Errorf("it remembers the version in its bin: %v", remembers)
			}
			if len(site.Whole) != len(site.Numbers) || len(site.Whole) == 0 || site.Heard == 0 {
				t.Errorf("it has %d whole folders, %d with numbers, and has heard %d", len(site.Whole), len(site.Numbers), site.Heard)
			}
		})
	}
}

func TestAFirstHolderImportsItsStock(t *testing.T) {
	site := sampleOf(t, "0.4.0").first()
	expectList(t, site, essays, map[string]edition.Content{
		"lamps.txt": text("On lamps, again"), "oil.txt": text("On oil"), "old/": directory, "old/wicks.txt": text("On wicks"),
	})
	expectList(t, site, pictures, map[string]edition.Content{"moth.txt": text("A moth")})
	if site.Main != essays || !slices.Equal(site.Further, []home.Port{pictures}) || len(site.Whole) != 2 || site.Behind() {
		t.Errorf("its main folder is %v, and %v are further ones", site.Main, site.Further)
	}
	if places := site.Memo("places 80"); !strings.Contains(places, "/tmp/sample/0.4.0/essays") || strings.Contains(places, `"File":0`) {
		t.Errorf("it remembers %s", places)
	}
}

func TestTheNumbersPlaceFollowersAndMirrors(t *testing.T) {
	for name, c := range map[string]struct {
		release      string
		then         func(first *Numbers)
		behind       int
		known, ahead bool
	}{
		"as they were":          {"0.4.0", func(*Numbers) {}, 2, true, false},
		"with no stock":         {"0.3.1", func(*Numbers) {}, 0, true, false},
		"an older disk":         {"0.4.0", func(n *Numbers) { n.Runs[0] -= 2 * marks }, 1, true, true},
		"one that has run on":   {"0.4.0", func(n *Numbers) { n.Runs[0] += 9*marks + 2 }, 1, true, true},
		"an older one of 0.3.1": {"0.3.1", func(n *Numbers) { n.Settled = 1 }, 0, true, true},
		"another router":        {"0.4.0", func(n *Numbers) { n.Seal[0]++ }, 1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := sampleOf(t, c.release)
			first, follower := s.first().Numbers, s.follower().Numbers
			c.then(&first[0])
			if behind, ahead := place(first, follower); len(behind) != c.behind || len(ahead) > 0 != (c.ahead && c.release != "0.4.0") {
				t.Errorf("%d folders are merely behind, and %d ahead", len(behind), len(ahead))
			}
			if known, ahead := JudgeToken(first, essays, s.token()); known != c.known || ahead != c.ahead {
				t.Errorf("the mirror is known: %v, and ahead: %v", known, ahead)
			}
			if known, ahead := JudgeToken(GiveUp(first, essays), essays, s.token()); known != c.known || ahead {
				t.Errorf("after a confirm it is known: %v, and ahead: %v", known, ahead)
			}
			if known, ahead := JudgeToken(follower, essays, s.token()); !known || ahead {
				t.Errorf("to the follower it is known: %v, and ahead: %v", known, ahead)
			}
		})
	}
}

func TestAFirstHolderBelowItsFloorStaysBehind(t *testing.T) {
	s := sampleOf(t, "0.4.0")
	path := s.path("r0/editions.json")
	stored := strings.Replace(string(must[[]byte](t)(os.ReadFile(path))), `"heard"`, `"later":4000000000,"floor":4000000000,"heard"`, 1)
	if err := os.WriteFile(path, []byte(stored), 0o600); err != nil || !s.first().Behind() {
		t.Errorf("it is not behind: %v", err)
	}
}

func TestWhatACopyKeptBackIsInDoubt(t *testing.T) {
	entry := func(name, s string) filelist.Entry {
		return filelist.Entry{Name: name, Size: int64(len(s)), Sum: text(s).Sum}
	}
	var site Site
	site.Import(edition.Run{1}, copyImports(folderAt(essays),
		[]filelist.Entry{entry("doubted", "kept"), entry("dropped", "kept"), entry("lagging", "old")},
		[]filelist.Entry{{Name: "doubted"}, {Name: "hashing", Size: 5}, entry("lagging", "new")},
		[]filelist.Entry{entry("gone", "once")}))
	doubt := edition.Content{Kind: edition.Unknown}
	expectList(t, &site, essays, map[string]edition.Content{"doubted": doubt, "dropped": doubt, "hashing": {Kind: edition.Unhashed, Size: 5}, "lagging": text("new")})
	for name, earlier := range map[string]string{"lagging": "old", "gone": "once"} {
		if !site.Edition().At(edition.Path{Folder: folderAt(essays), Name: name}).LeftBehind(text(earlier)) {
			t.Errorf("%s has not left its earlier version behind", name)
		}
	}
}

func TestOldFilesGoOnlyOnceTheirBlockIsImportedOrForgotten(t *testing.T) {
	for name, c := range map[string]struct{ imported, forgotten bool }{"waiting": {}, "imported": {imported: true}, "forgotten": {forgotten: true}} {
		s := sampleOf(t, "0.4.0")
		state := s.state
		if c.forgotten {
			state = &home.State{}
		}
		err := Tidy(s.path("r0"), state, func(claim.Address) bool { return c.imported })
		left := must[[]os.DirEntry](t)(os.ReadDir(s.path("r0")))
		if gone := c.imported || c.forgotten; err != nil || gone != (s.first() == nil) || gone != (len(left) == 2) || !gone && len(s.first().Whole) != 2 {
			t.Errorf("%s: %v are left: %v", name, left, err)
		}
	}
}

func TestADamagedFileIsNamedAndKept(t *testing.T) {
	s := sampleOf(t, "0.4.0")
	if err := os.WriteFile(s.path("r0/editions.json"), make([]byte, 100), 0o600); err != nil {
		t.Fatal(err)
	}
	_ = Tidy(s.path("r0"), s.state, func(claim.Address) bool { return true })
	if err := Check(s.path("r0")); err == nil || !strings.Contains(err.Error(), "editions.json is damaged") {
		t.Errorf("got %v", err)
	}
}

func TestAFollowerWaitsForTheDiskOfItsCopy(t *testing.T) {
	s := sampleOf(t, "0.4.0")
	s.following.Folder = home.Path(t.TempDir())
	if site, err := Follower(t.Context(), s.path("r2"), s.following); site != nil || err == nil || !strings.Contains(err.Error(), "mount its disk") {
		t.Errorf("got %v", err)
	}
}
