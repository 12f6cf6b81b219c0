//go:build unix

package e2e

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"filippo.io/age/agessh"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/cli"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

// An erasureStory plays a member's commands among faults. Each text has a word of its own, for which all disks are searched at the end:
// what was ordered erased must be gone, all else must be kept, and no command may fail without a cause.
type erasureStory struct {
	*essays
	random  *rand.Rand
	first   *localmesh.Router
	keepers []*storyKeeper
	site    map[string]*storyText // by name
	texts   []*storyText
	orders  []*storyOrder
	moved   bool
	large   bool // a file may be on its way
	told    []string
}

// A storyText is a word at a name.
type storyText struct {
	word, name string
	orders     []*storyOrder // that were given after the name had lost it
}

type storyOrder struct {
	path           string
	due, cancelled bool
}

type storyKeeper struct {
	*localmesh.Router
	site, copied string
	had          map[*storyText]bool
	putBack      func()
}

var (
	storyNames = []string{"a", "d/b", "d/c"}
	storyPaths = []string{"a", "d/b", "d", "/"}
	storyWord  = regexp.MustCompile(`word\d+\.`)
)

func (t *storyText) mustGo() bool {
	return slices.ContainsFunc(t.orders, func(o *storyOrder) bool { return !o.cancelled })
}

func (t *storyText) mustStay() bool {
	return !slices.ContainsFunc(t.orders, func(o *storyOrder) bool { return !o.cancelled || o.due })
}

func isAt(name, path string) bool { return history.IsUnder(name, strings.Trim(path, "/")) }

func newErasureStory(t testing.TB, seed uint64) *erasureStory {
	w, first, _ := newRing(t, 4)
	w.ctx = t.Context() // the world's own would run out
	s := &erasureStory{essays: w.publishEssays(first), random: rand.New(rand.NewPCG(seed, 73)), first: first, site: map[string]*storyText{}}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(s.told, "\n"))
		}
	})
	for _, name := range []string{"oil", "quay", "tide", "d/e"} {
		s.put(name, name)
	}
	for _, name := range storyNames {
		s.save(name, s.newWord(), 0)
	}
	sites := []string{"essays", "essays"}
	if seed%3 == 0 {
		sites[1] = "friends"
		s.run(first, "publish", s.folder, "--as", "friends")
	}
	for i, site := range sites {
		k := &storyKeeper{Router: w.mesh[1+i], site: site, copied: filepath.Join(t.TempDir(), "copy"), had: map[*storyText]bool{}}
		s.run(k.Router, "holder", "join", s.run(first, "holder", "invite", site, k.Name), k.copied)
		s.keepers = append(s.keepers, k)
	}
	s.rest()
	return s
}

func (s *erasureStory) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}
func (s *erasureStory) newWord() string { return fmt.Sprintf("word%d.", len(s.texts)) }
func (s *erasureStory) twoSites() bool  { return s.keepers[1].site != "essays" }
func (s *erasureStory) someOff() bool {
	return slices.ContainsFunc(s.keepers, func(k *storyKeeper) bool { return k.Process == nil })
}

func (s *erasureStory) name(name, word string) {
	s.site[name] = &storyText{word: word, name: name}
	s.texts = append(s.texts, s.site[name])
}

func (s *erasureStory) save(name, word string, padding int) {
	s.tell("%s has %s and %d bytes", name, word, padding)
	noise := make([]byte, padding)
	_, _ = rand.NewChaCha8([32]byte{byte(len(s.texts))}).Read(noise)
	s.put(".new", word+string(noise))
	s.check(os.Chtimes(filepath.Join(s.folder, ".new"), time.Now(), time.Now())) // with the machine's date, an undo would pass for a restored file
	s.check(os.MkdirAll(filepath.Dir(filepath.Join(s.folder, name)), 0o700))
	s.check(os.Rename(filepath.Join(s.folder, ".new"), filepath.Join(s.folder, name)))
	s.name(name, word)
}

// rest lets the copying end, and notes what each copy has.
func (s *erasureStory) rest() {
	time.Sleep(12 * time.Second)
	s.large = false
	for _, k := range s.keepers {
		for name, t := range s.site {
			if content, _ := os.ReadFile(filepath.Join(k.copied, name)); k.Process != nil && bytes.HasPrefix(content, []byte(t.word)) {
				k.had[t] = true
			}
		}
	}
}

func (s *erasureStory) command(args ...string) (code int, said string) {
	var out strings.Builder
	code = cli.Run(s.ctx, s.host.Network(), &out, &out, append([]string{"--dir", s.first.Dir}, args...))
	s.tell("%q exits with %d: %s", args, code, &out)
	return code, out.String()
}

// meant is the site's name or its folder's path, as far as those mean the same.
func (s *erasureStory) meant() string {
	if s.twoSites() || !s.moved && s.random.IntN(2) == 0 {
		return s.folder
	}
	return "essays"
}

func (s *erasureStory) erase(path string) {
	code, said := s.command("history", "erase", s.meant(), path)
	wasCopied := func(t *storyText) bool {
		return slices.ContainsFunc(s.keepers, func(k *storyKeeper) bool { return k.had[t] })
	}
	order := &storyOrder{path: path}
	var twin, sureTwin, kept bool
	for _, t := range s.texts {
		if kept = kept || isAt(t.name, path) && wasCopied(t) && t.mustStay(); !isAt(t.name, path) || s.site[t.name] == t {
			continue
		}
		for _, other := range s.texts {
			if other.word == t.word && !isAt(other.name, path) {
				twin, sureTwin = true, sureTwin || wasCopied(t) && t.mustStay() && wasCopied(other) && other.mustStay()
			}
		}
		t.orders = append(t.orders, order)
	}
	s.orders = append(s.orders, order)
	switch {
	case code == 0 && !sureTwin && !s.someOff():
	case code == 3 && (s.someOff() || s.large):
	case code == 1 && twin && strings.Contains(said, "the same text stays"):
	case code == 1 && !kept && strings.Contains(said, "nothing is kept"):
		order.cancelled, order.due = true, true
	default:
		s.Fatalf("the erasure exits with %d", code)
	}
}

func (s *erasureStory) cancel(path string) {
	meant := s.meant()
	if s.random.IntN(2) == 0 {
		meant = s.folder // also after a move
	}
	if code, _ := s.command("history", "erase", meant, path, "--cancel"); code != 0 && !s.someOff() {
		s.Fatalf("the cancellation exits with %d", code)
	}
	for _, o := range s.orders {
		o.cancelled = o.cancelled || isAt(o.path, path)
	}
}

func (s *erasureStory) start(k *storyKeeper) {
	if k.Process == nil {
		s.tell("%s starts", k.Name)
		s.check(k.Start(s.ctx))
		time.Sleep(30 * time.Second)
	}
}

// backUp copies all of a second router's disk, or puts that copy back.
func (s *erasureStory) backUp(k *storyKeeper) {
	k.Kill()
	if k.putBack != nil {
		s.tell("%s is put back", k.Name)
		k.putBack()
		k.putBack = nil
	} else {
		s.tell("%s is copied", k.Name)
		old, had := s.TempDir(), maps.Clone(k.had)
		s.tool("cp", "-a", k.Dir, old+"/dir")
		s.tool("cp", "-a", k.copied, old+"/copy")
		k.putBack = func() {
			s.tool("rm", "-r", k.Dir, k.copied)
			s.tool("cp", "-a", old+"/dir", k.Dir)
			s.tool("cp", "-a", old+"/copy", k.copied)
			k.had = had
		}
	}
	s.start(k)
}

func (s *erasureStory) pass(days int) {
	s.rest()
	s.tell("%d days pass", days)
	s.passDays(days, slices.DeleteFunc(slices.Clone(s.mesh), func(r *localmesh.Router) bool { return r.Process == nil })...)
	for _, o := range s.orders {
		o.due = o.due || !o.cancelled
	}
}

func (s *erasureStory) step() {
	name, other := storyNames[s.random.IntN(3)], storyNames[s.random.IntN(3)]
	path, k, earlier := storyPaths[s.random.IntN(4)], s.keepers[s.random.IntN(2)], s.texts[s.random.IntN(len(s.texts))]
	switch n := s.random.IntN(22); {
	case n < 3:
		s.save(name, s.newWord(), 0)
	case n < 5: // the erasure and another save come while the replacement is on its way
		s.save(name, s.newWord(), 3<<20)
		s.large = true
		s.erase(path)
		s.save(name, s.newWord(), 0)
	case n == 5 && (s.site[name] == nil || s.site[name].word != earlier.word) && earlier.mustStay():
		s.save(name, earlier.word, 0)
	case n < 8 && s.site[name] != nil:
		s.tell("%s is deleted", name)
		s.check(os.Remove(filepath.Join(s.folder, name)))
		delete(s.site, name)
	case n < 10 && s.site[name] != nil && (s.site[other] == nil || s.site[other].word != s.site[name].word):
		s.tell("%s becomes %s", name, other)
		s.check(os.Rename(filepath.Join(s.folder, name), filepath.Join(s.folder, other)))
		s.name(other, s.site[name].word)
		delete(s.site, name)
	case n < 14:
		s.erase(path)
	case n == 14:
		s.cancel(path)
	case n < 17 && k.Process != nil:
		s.tell("%s is killed", k.Name)
		k.Kill()
		time.Sleep(20 * time.Second)
	case n < 18:
		s.start(k)
	case n == 18:
		s.backUp(k)
	case n == 19 && !s.twoSites():
		s.tell("the folder moves")
		s.check(os.Rename(s.folder, s.folder+"+"))
		s.folder, s.moved = s.folder+"+", true
		s.run(s.first, "publish", s.folder, "--as", "essays")
		time.Sleep(20 * time.Second)
	case n == 20:
		s.pass(history.ErasureDays + 1)
	case n == 21:
		s.pass(history.SealDays + 2)
	}
	s.rest()
}

// wordsAt returns those on a second router's disks, in sealed files too.
func (s *erasureStory) wordsAt(k *storyKeeper) map[string]string {
	dir, err := home.Open(s.first.Dir)
	s.check(err)
	owner, err := dir.Owner(localmesh.Network)
	s.check(err)
	key, err := owner.Key(k.site)
	s.check(err)
	identity, err := agessh.NewEd25519Identity(ed25519.NewKeyFromSeed(key.Key[:]))
	s.check(err)
	found := map[string]string{}
	for _, top := range []string{k.copied, k.Dir} {
		s.check(filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			_, sealed, _ := bytes.Cut(content, []byte("\n"))
			if plain, unsealed := age.Decrypt(bytes.NewReader(sealed), identity); unsealed == nil {
				content, err = io.ReadAll(plain)
			}
			for _, word := range storyWord.FindAll(content, -1) {
				found[string(word)] = path
			}
			return err
		}))
	}
	return found
}

func (s *erasureStory) judge() {
	for _, k := range s.keepers {
		s.start(k)
	}
	s.pass(history.ErasureDays + 1)
	s.mesh.Kill()
	for _, k := range s.keepers {
		found := s.wordsAt(k)
		for _, t := range s.texts {
			allMustGo := !slices.ContainsFunc(s.texts, func(other *storyText) bool { return other.word == t.word && !other.mustGo() })
			if allMustGo && found[t.word] != "" {
				s.Errorf("%s of %s is left at %s", t.word, t.name, found[t.word])
			} else if k.had[t] && t.mustStay() && found[t.word] == "" {
				s.Errorf("%s has lost %s of %s", k.Name, t.word, t.name)
			}
		}
	}
}

func TestErasuresTakeJustWhatWasWithdrawnInDrawnStories(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	for seed := range uint64(erasureStories) {
		inVirtualTimeAs(t, fmt.Sprint(seed), func(t testing.TB) {
			s := newErasureStory(t, seed)
			for range 16 {
				s.step()
			}
			s.judge()
		})
	}
}

const erasureStories = 12
