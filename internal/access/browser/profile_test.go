package browser

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func write(t *testing.T, top string, files map[string]string) {
	t.Helper()
	for name, text := range files {
		must(t, os.RemoveAll(filepath.Join(top, name)))
		must(t, os.CopyFS(top, fstest.MapFS{name: {Data: []byte(text)}}))
	}
}

// contents lists a folder's files as NAME=TEXT.
func contents(top string) string {
	var all []string
	_ = fs.WalkDir(os.DirFS(top), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			text, _ := os.ReadFile(filepath.Join(top, name))
			all = append(all, name+"="+string(text))
		}
		return nil
	})
	return strings.Join(all, " ")
}

func open(t *testing.T, profiles string) *profile {
	t.Helper()
	p, err := openProfile(profiles, kinds[0])
	must(t, err)
	t.Cleanup(func() { _, _ = p.users.Unlock(), p.discard() })
	return p
}

func TestAProfileFromTheDiskKeepsWhatTheMemberStored(t *testing.T) {
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "AppData", "LocalAppData"} {
		t.Setenv(name, t.TempDir())
	}
	config, _ := os.UserConfigDir()
	cache, _ := os.UserCacheDir()
	write(t, cache, map[string]string{"wick/browser/chromium/Default/Cache/1": "a page", "other/file": "stays"})
	write(t, config+"/wick/browser/chromium/Default", map[string]string{
		"Bookmarks": "marks", "Cookies": "logins", "Favicons": diary, "Sessions/1": diary, "Not Yet Invented": diary,
		"Preferences": `{"font": {"size": 20}, "engagement": {"http://` + diary + `:80,*": {"score": 3}}, "last": ["` + diary + `"]}`,
	})
	p := open(t, config+"/wick/browser")
	const want = `Default/Bookmarks=marks Default/Cookies=logins Default/Preferences={"engagement":{},"font":{"size":20}}`
	if contents(p.live) != want || contents(p.stored) != want || contents(cache) != "other/file=stays" {
		t.Errorf("live: %s\nstored: %s\ncache: %s", contents(p.live), contents(p.stored), contents(cache))
	}
}

func TestTheLastToLeaveRemovesTheLiveProfile(t *testing.T) {
	profiles := t.TempDir()
	first, second := open(t, profiles), open(t, profiles)
	write(t, second.live, map[string]string{"Default/Bookmarks": "marks", "Default/Cache/1": "a page"})
	if must(t, second.close()); !strings.Contains(contents(first.live), "a page") {
		t.Errorf("the open browser has %s", contents(first.live))
	}
	if must(t, first.close()); contents(first.live) != "" || contents(first.stored) != "Default/Bookmarks=marks" {
		t.Errorf("live: %s\nstored: %s", contents(first.live), contents(first.stored))
	}
}

func TestSavedBookmarksSurviveAnyEnd(t *testing.T) {
	for name, mishap := range map[string]func(*profile) error{
		"killed":            func(*profile) error { return nil },
		"switched off":      (*profile).discard,
		"between two steps": func(p *profile) error { return os.Rename(p.stored, p.stored+".old") },
		"memory emptied": func(p *profile) error {
			err := p.discard()
			_ = p.save()
			return err
		},
	} {
		profiles := t.TempDir()
		p := open(t, profiles)
		write(t, p.live, map[string]string{"Default/Bookmarks": "marks", "Default/Cache/1": "a page"})
		must(t, p.save())
		must(t, mishap(p))
		must(t, p.users.Unlock())
		if next := open(t, profiles); contents(next.live) != "Default/Bookmarks=marks" || contents(p.live) != "" {
			t.Errorf("%s: the next start has %q, and left %q", name, contents(next.live), contents(p.live))
		}
	}
}

func TestBookmarksAreSavedAlthoughCookiesChangeWhileTheDiskWrites(t *testing.T) {
	p := open(t, t.TempDir())
	write(t, p.live, map[string]string{"Default/Bookmarks": "marks", "Default/Cookies": "1"})
	p.kept = []keptFiles{{"Default/Cookies", nil}, {"Default/Bookmarks", func(marks []byte) []byte {
		write(t, p.live, map[string]string{"Default/Cookies": "later"})
		return marks
	}}}
	for _, want := range []string{"Default/Bookmarks=marks Default/Cookies=1", "Default/Bookmarks=marks Default/Cookies=later"} {
		if must(t, p.save()); contents(p.stored) != want {
			t.Errorf("stored: %s", contents(p.stored))
		}
	}
}

func TestStoredFilesOutlastAStartAtWhichTheyCannotBeRead(t *testing.T) {
	for _, name := range []string{"Default", "Default/Bookmarks", "Default/Network"} {
		profiles := t.TempDir()
		p := open(t, profiles)
		write(t, p.live, map[string]string{"Default/Bookmarks": "marks", "Default/Network/Cookies": "logins"})
		must(t, p.close())
		// Not even root can look at a link that leads to itself.
		path, aside := filepath.Join(p.stored, name), filepath.Join(t.TempDir(), "aside")
		must(t, os.Rename(path, aside))
		must(t, os.Symlink(path, path))
		next, err := openProfile(profiles, kinds[0])
		if _, _ = next.users.Unlock(), next.discard(); err == nil || os.Remove(path) != nil {
			t.Fatalf("the stored profile was replaced without %s: %v", name, err)
		}
		must(t, os.Rename(aside, path))
		if got := contents(open(t, profiles).live); got != "Default/Bookmarks=marks Default/Network/Cookies=logins" {
			t.Errorf("after %s has come back, the browser has %s", name, got)
		}
	}
}

func TestOnlyFirefoxsOwnCodeIsKeptBesideTheProfile(t *testing.T) {
	profiles := t.TempDir()
	start := func() *profile {
		p, err := openProfile(profiles, kinds[1])
		must(t, err)
		return p
	}
	p := start()
	write(t, p.live, map[string]string{"compatibility.ini": "153", "startupCache/scriptCache.bin": "code", "startupCache/urlCache.bin": diary})
	must(t, p.close())
	p = start()
	const want = "compatibility.ini=153 startupCache/scriptCache.bin=code"
	if contents(p.live) != want || contents(p.stored+codeEnding) != want || contents(p.stored) != "" {
		t.Errorf("the next start has %q, from %q", contents(p.live), contents(profiles))
	}
	must(t, p.close())
}
