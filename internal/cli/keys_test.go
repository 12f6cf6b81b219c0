package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/network"
)

// typist answers each prompt for a phrase with the next of its ways to type the words that were shown.
type typist struct {
	screen strings.Builder
	ways   []func([]string) string
	lines  chan string
}

func (t *typist) words() []string {
	return collect(regexp.MustCompile(`\d+\. ([a-z]+)`).FindAllStringSubmatch(t.screen.String(), -1), func(m []string) string { return m[1] })
}

func (t *typist) Write(p []byte) (int, error) {
	if strings.HasPrefix(string(p), "Type ") {
		t.lines <- t.ways[0](t.words())
		t.ways = t.ways[1:]
	}
	return t.screen.Write(p)
}

func removeKeys(path string, ways ...func([]string) string) (shown string, _ error) {
	member, err := runKeysRemove(path, ways...)
	return strings.Join(member.words(), " "), err
}

func runKeysRemove(path string, ways ...func([]string) string) (*typist, error) {
	return runKeysRemoveWith([]string{}, path, ways...)
}

func runKeysRemoveWith(args []string, path string, ways ...func([]string) string) (*typist, error) {
	member := &typist{ways: ways, lines: make(chan string, 1)}
	cmd := keysRemoveCommand(&app{out: member, progress: member, path: path, typed: member.lines, sockets: network.Machine})
	cmd.SetArgs(args)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	return member, cmd.Execute()
}

func TestWordsOnPaperOutlastEveryMistake(t *testing.T) {
	long.Test(t)
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	right := func(words []string) string { return strings.Join(words, " ") }
	misspelt := func(words []string) string { return "zzzz " + right(words[1:]) }
	twice := func(words []string) string { return right(words) + " " + words[0] }
	another := func([]string) string { return right(phrase.Seed{1}.Words()) }
	giveUp := func([]string) string { return "" }

	first, err := removeKeys(dir.Path(""), misspelt, twice, giveUp)
	if err == nil || !strings.Contains(err.Error(), "same words") {
		t.Fatalf("giving up ended with %v", err)
	}
	if again, err := removeKeys(dir.Path(""), another, misspelt, right); err != nil || again != first || first == "" {
		t.Fatalf("after %q it showed %q, %v", first, again, err)
	}
	if ring, err := dir.Keyring(); err != nil || !ring.Removed || len(ring.Seeds) > 0 {
		t.Errorf("the router still has %+v, %v", ring, err)
	}
	if state, err := dir.State(); err != nil || state.Paper != (home.Key{}) {
		t.Error("secret links are boxed for a phrase that was stored:", err)
	}
}

func TestWordsAreVoidIfAnotherCommandMakesAPhraseMeanwhile(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	right := func(words []string) string { return strings.Join(words, " ") }
	first, err := removeKeys(dir.Path(""), func(words []string) string {
		if err := dir.EnsureSeed(); err != nil {
			t.Error(err)
		}
		return right(words)
	})
	if err == nil || !strings.Contains(err.Error(), "void") {
		t.Errorf("it ended with %v", err)
	}
	if again, err := removeKeys(dir.Path(""), right); err != nil || again == first {
		t.Errorf("the next run showed the same words, or ended with %v", err)
	}
}

// cutOff returns a router's directory as a kill leaves it while "keys remove" shows its first phrase, and that phrase.
func cutOff(t *testing.T) (left *home.Dir, paper string) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	path := t.TempDir()
	paper, _ = removeKeys(dir.Path(""), func([]string) string {
		err = os.CopyFS(path, os.DirFS(dir.Path("")))
		return ""
	})
	if err == nil {
		left, err = home.Open(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return left, paper
}

func TestWordsOnPaperOutlastAKill(t *testing.T) {
	dir, paper := cutOff(t)
	another := func([]string) string { return strings.Join(phrase.Seed{1}.Words(), " ") }
	if ring, err := dir.Keyring(); err != nil || len(ring.Seeds) > 0 {
		t.Fatalf("the phrase touched the disk: %+v, %v", ring, err)
	}
	if shown, err := removeKeys(dir.Path(""), another, func([]string) string { return paper }); err != nil || shown != "" {
		t.Fatalf("it showed %q, %v", shown, err)
	}
	marks, _ := filepath.Glob(dir.Path(shownFile))
	if ring, err := dir.Keyring(); err != nil || !ring.Removed || len(ring.Seeds)+len(marks) > 0 {
		t.Errorf("the router still has %+v and %v, %v", ring, marks, err)
	}
	if state, err := dir.State(); err != nil || state.Paper == (home.Key{}) {
		t.Error("no secret link is boxed for the phrase:", err)
	}
}

func TestOtherWordsComeOnlyWithAWarning(t *testing.T) {
	long.Test(t)
	right := func(words []string) string { return strings.Join(words, " ") }
	for name, meanwhile := range map[string]func(*home.Dir) []func([]string) string{
		"the paper is lost": func(*home.Dir) []func([]string) string {
			return []func([]string) string{func([]string) string { return "" }, right}
		},
		"another command has made a phrase": func(dir *home.Dir) []func([]string) string {
			if err := dir.EnsureSeed(); err != nil {
				t.Fatal(err)
			}
			return []func([]string) string{right}
		},
	} {
		dir, paper := cutOff(t)
		member, err := runKeysRemove(dir.Path(""), meanwhile(dir)...)
		if said := member.screen.String(); err != nil || right(member.words()) == paper || !strings.Contains(said, "void") {
			t.Errorf("%s: %v\n%s", name, err, said)
		}
	}
}

func TestSecretLinksAreBoxedForTheNewestPhrase(t *testing.T) {
	long.Test(t)
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{}, {"--new"}} {
		member, err := runKeysRemoveWith(args, dir.Path(""), func(words []string) string { return strings.Join(words, " ") })
		seed, _ := phrase.Parse(strings.Join(member.words(), " "))
		want := &home.State{}
		want.TrustPaper(seed)
		if state, _ := dir.State(); err != nil || state.Paper != want.Paper {
			t.Errorf("with %q they are not: %v", args, err)
		}
	}
}

// slowRecipient stands for a disk that takes its time over a backup.
type slowRecipient struct {
	age.Recipient
	meanwhile func()
}

func (r slowRecipient) Wrap(key []byte) ([]*age.Stanza, error) {
	r.meanwhile()
	return r.Recipient.Wrap(key)
}

func TestOtherCommandsGoOnWhileKeysAreWrittenToAFile(t *testing.T) {
	if disk.Volatile(t.TempDir()) {
		t.Skip("keys cannot be moved to a folder in memory")
	}
	for _, addsKeys := range []bool{false, true} {
		dir, err := home.Create(t.TempDir(), config.Default())
		identity, _ := age.GenerateHybridIdentity()
		if err != nil || dir.EnsureSeed() != nil {
			t.Fatal("no router:", err)
		}
		a := &app{out: &strings.Builder{}, progress: &strings.Builder{}, path: dir.Path("")}
		key := &secret{app: a, identities: []age.Identity{identity}, recipients: []age.Recipient{slowRecipient{identity.Recipient(), func() {
			done := make(chan error, 1)
			go func() {
				done <- dir.UpdateKeys(func(_ *home.State, ring *home.Keyring) error {
					if addsKeys {
						ring.AddSeed(phrase.Seed{1})
					}
					return nil
				})
			}()
			select {
			case err := <-done:
				if err != nil {
					t.Error(err)
				}
			case <-time.After(time.Minute):
				t.Error("another command waits for the backup")
			}
		}}}}
		err = a.moveKeysToFile(dir, config.Default().Network, filepath.Join(t.TempDir(), "sites.age"), key, false)
		if ring, _ := dir.Keyring(); (err != nil) != addsKeys || (len(ring.Seeds) > 0) != addsKeys {
			t.Errorf("with further keys %v, it ends with %v and leaves %d phrases", addsKeys, err, len(ring.Seeds))
		}
	}
}

func TestNoPhraseIsStoredWhenItsTerminalCloses(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	closed, screen := make(chan string), &strings.Builder{}
	close(closed)
	cmd := keysRemoveCommand(&app{out: screen, progress: screen, path: dir.Path(""), typed: closed})
	cmd.SetArgs([]string{})
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err = cmd.Execute()
	if ring, _ := dir.Keyring(); err == nil || len(ring.Seeds) > 0 {
		t.Errorf("it ends with %v, and has stored %d phrases", err, len(ring.Seeds))
	}
}
