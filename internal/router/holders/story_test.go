package holders

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/harness/long"
)

// A story is a first holder, two followers and a mirror, to which random things happen.
type story struct {
	*testing.T
	rand      *rand.Rand
	first     *holder
	followers []*holder
	mirror    string
	// fill leaves the disk of a copy without room, or frees it again. If it is nil, only routers' own disks fill.
	fill func(folder string, full bool)

	told     []string
	versions int
	off      map[*holder]bool
	full     map[*holder]bool
	away     bool                       // the first holder's folder is an empty mount point
	forked   bool                       // it has gone on from an old disk
	missed   map[*holder]bool           // the folder has changed since a follower was last in step
	settled  texts                      // what the first holder has served for the promised time, which no follower may go back on
	snapshot *snapshot                  // of the first holder's disk
	had      map[string]map[string]bool // by a copy's folder, each version that it has had
	shown    map[string]texts           // by a copy's folder, its files at the last check
	mayGo    map[string]bool            // names that the member has taken away, or could not be known to have lost
}

// texts are files by their names.
type texts map[string]string

type snapshot struct {
	stored stored
	files  texts
}

// textsIn returns the files of a site, and apart from them those that a mirror keeps for itself.
func textsIn(folder string) (site, kept texts) {
	site, kept = texts{}, texts{}
	must(0, fs.WalkDir(os.DirFS(folder), ".", func(name string, e fs.DirEntry, err error) error {
		switch {
		case err != nil || e.IsDir():
			return err
		case !strings.HasPrefix(name, "."):
			site[name] = string(must(os.ReadFile(filepath.Join(folder, name))))
		case strings.HasPrefix(name, mirror.BinFolder) || strings.HasPrefix(name, mirror.ChangedFolder):
			kept[name] = string(must(os.ReadFile(filepath.Join(folder, name))))
		}
		return nil
	}))
	return site, kept
}

func siteIn(folder string) texts {
	site, _ := textsIn(folder)
	return site
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, time.Now().Format("04:05.0 ")+fmt.Sprintf(format, args...))
}

func (s *story) fail(format string, args ...any) {
	s.Helper()
	s.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(s.told, "\n"))
}

func (s *story) holders() []*holder { return append([]*holder{s.first}, s.followers...) }

func (s *story) write(name, text string) {
	must(0, os.MkdirAll(filepath.Dir(filepath.Join(s.first.folder, name)), 0o700))
	s.first.write(name, text)
}

// change has the member write, rename or delete a file. No two versions have one size, since the virtual clock cannot age a file.
func (s *story) change() {
	if s.away {
		return
	}
	s.versions++
	names, fresh := slices.Sorted(maps.Keys(siteIn(s.first.folder))), fmt.Sprintf("%s%d.txt", []string{"", "scans/"}[s.rand.IntN(2)], s.versions)
	name, text := names[s.rand.IntN(len(names))], strings.Repeat("v", s.versions+10)
	s.missed[s.followers[0]], s.missed[s.followers[1]] = true, true
	switch kind := s.rand.IntN(4); {
	case kind == 0:
		s.tell("edit %s", name)
		s.write(name, text)
	case kind == 1 || len(names) == 1:
		s.tell("add %s", fresh)
		s.write(fresh, text)
	case kind == 2:
		s.tell("rename %s", name)
		must(0, os.Rename(filepath.Join(s.first.folder, name), filepath.Join(s.first.folder, filepath.Base(fresh))))
		s.mayGo[name] = true
	default:
		s.tell("delete %s", name)
		must(0, os.Remove(filepath.Join(s.first.folder, name)))
		s.mayGo[name] = true
	}
}

func (s *story) toggle(h *holder) {
	s.tell("holder %d is off: %t", slices.Index(s.holders(), h), !s.off[h])
	s.off[h] = !s.off[h]
	if s.off[h] {
		h.stop()
	} else {
		h.start()
	}
}

func (s *story) toggleMount() {
	s.away = !s.away
	s.tell("unmounted: %t", s.away)
	if folder := s.first.folder; s.away {
		must(0, errors.Join(os.Rename(folder, folder+"-away"), os.Mkdir(folder, 0o700)))
	} else {
		must(0, errors.Join(os.Remove(folder), os.Rename(folder+"-away", folder)))
	}
}

func (s *story) toggleRoom(h *holder) {
	s.full[h] = !s.full[h]
	s.tell("holder %d is full: %t", slices.Index(s.holders(), h), s.full[h])
	h.readOnly.Store(s.full[h])
	if s.fill != nil {
		s.fill(h.folder, s.full[h])
	}
}

// oldDisk copies the first holder's disk, or puts that copy back.
func (s *story) oldDisk() {
	if s.away {
		return
	}
	old := s.snapshot
	s.snapshot = nil
	if old == nil {
		s.tell("snapshot")
		s.snapshot = &snapshot{s.first.onDisk(), siteIn(s.first.folder)}
		return
	}
	watched := s.rand.IntN(2) == 0
	if watched {
		s.mend()
	}
	if !s.off[s.first] {
		s.toggle(s.first)
	}
	s.tell("old disk")
	s.missed[s.followers[0]], s.missed[s.followers[1]], s.settled = true, true, nil
	later := siteIn(s.first.folder)
	s.first.stored = old.stored
	s.replace(old.files)
	if s.forked = !watched; watched { // followers that are up lose nothing from sight, however slowly the files are copied back
		s.toggle(s.first)
		for _, name := range slices.Sorted(maps.Keys(later)) {
			s.pass(3 * time.Second)
			s.write(name, later[name])
		}
		s.replace(later)
		s.pass(20 * time.Second)
		if s.first.isSetBack() {
			s.fail("the first holder has the later files, and is set back")
		}
		later = old.files
	}
	for name := range later {
		if _, has := siteIn(s.first.folder)[name]; !has {
			s.mayGo[name] = true
		}
	}
}

// replace gives the first holder's folder other files.
func (s *story) replace(files texts) {
	now := siteIn(s.first.folder)
	for name, text := range files {
		if now[name] != text {
			s.write(name, text)
		}
	}
	for name := range now {
		if _, stays := files[name]; !stays {
			must(0, os.Remove(filepath.Join(s.first.folder, name)))
		}
	}
}

// serving returns the holders that a visitor could get an answer from.
func (s *story) serving() []*holder {
	return slices.DeleteFunc(s.holders(), func(h *holder) bool {
		return s.off[h] || !h.takesVisitors()
	})
}

func (s *story) runMirror() {
	serving := s.serving()
	if len(serving) == 0 {
		return
	}
	h := serving[s.rand.IntN(len(serving))]
	s.tell("mirror from holder %d", slices.Index(s.holders(), h))
	before := h.site()
	result, err := h.mirror(s.mirror)
	synctest.Wait()
	if got := hashesIn(s.mirror); err == nil && !result.Ahead && maps.Equal(before, h.site()) && !maps.Equal(got, before) {
		s.fail("the mirror is up to date with %v, and the site has %v", got, before)
	}
}

// pass lets time go by, and checks what must always hold.
func (s *story) pass(span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); {
		time.Sleep(min(2*time.Second, time.Until(end)))
		synctest.Wait()
		for _, folder := range []string{s.followers[0].folder, s.followers[1].folder, s.mirror} {
			s.checkKept(folder)
		}
		s.checkSettled()
	}
	if s.off[s.first] {
		return
	}
	said := s.first.Followers(s.Context())
	synctest.Wait()
	for i, h := range s.followers {
		if got, want := siteIn(h.folder), siteIn(s.first.folder); said[i].InStep && !maps.Equal(got, want) && !s.first.isSetBack() {
			s.fail("holder %d is in step with %v, and the site has %v", i+1, got, want)
		}
		s.missed[h] = s.missed[h] && !said[i].InStep
	}
}

// checkSettled tells versions by their sizes, which only grow.
func (s *story) checkSettled() {
	for _, h := range s.serving() {
		for name, text := range s.settled {
			if reply := h.get("/" + name); reply.Code == http.StatusOK && reply.Body.Len() < len(text) || reply.Code == http.StatusNotFound && !s.mayGo[name] {
				s.fail("holder %d gives %d %q for %s, which has long been %q", slices.Index(s.holders(), h), reply.Code, reply.Body, name, text)
			}
		}
	}
}

func (s *story) checkKept(folder string) {
	site, kept := textsIn(folder)
	has := map[string]bool{}
	for _, text := range slices.Concat(slices.Collect(maps.Values(site)), slices.Collect(maps.Values(kept))) {
		has[text] = true
	}
	for text := range s.had[folder] {
		if !has[text] && (&mirror.Copy{Folder: folder}).Bin().Erased.IsZero() { // which a status would tell
			s.fail("%s has lost version %d", folder, len(text)-10)
		}
	}
	for name := range s.shown[folder] {
		if _, stays := site[name]; !stays && !s.mayGo[name] {
			s.fail("%s has dropped %s, which nobody has deleted", folder, name)
		}
	}
	s.had[folder], s.shown[folder] = has, site
}

// checkAgreed waits for the promised time. Whoever answers then gives the same files, and somebody does if a follower is up that has missed nothing.
func (s *story) checkAgreed() {
	s.tell("quiet")
	s.pass(20 * time.Second)
	serving := s.serving()
	if !s.off[s.first] && !s.away && !s.forked {
		s.settled = siteIn(s.first.folder)
	}
	if len(serving) == 0 && slices.ContainsFunc(s.followers, func(h *holder) bool { return !s.off[h] && (!s.missed[h] || !h.Withholds()) }) {
		s.fail("nobody serves")
	}
	for _, h := range serving {
		for name := range siteIn(h.folder) {
			for _, other := range serving {
				if ours, theirs := h.get("/"+name), other.get("/"+name); ours.Body.String() != theirs.Body.String() && (!s.forked && !s.away || ours.Code < 500 && theirs.Code < 500) {
					s.fail("holder %d gives %q for %s, and holder %d %q", slices.Index(s.holders(), h), ours.Body, name, slices.Index(s.holders(), other), theirs.Body)
				}
			}
		}
	}
}

// mend ends every fault, and expects all copies to have the site's files.
func (s *story) mend() {
	if s.away {
		s.toggleMount()
	}
	for _, h := range s.holders() {
		if s.full[h] {
			s.toggleRoom(h)
		}
		if s.off[h] {
			s.toggle(h)
		}
	}
	s.checkAgreed()
	_, _ = s.first.mirror(s.mirror) // it may be the only one that knows of a lost time
	if s.first.isSetBack() {
		s.tell("confirm")
		s.first.confirm()
	}
	s.checkAgreed()
	_, err := s.first.mirror(s.mirror)
	for _, folder := range []string{s.followers[0].folder, s.followers[1].folder, s.mirror} {
		if got, want := siteIn(folder), siteIn(s.first.folder); err != nil || !maps.Equal(got, want) || len(s.serving()) != 3 {
			s.fail("%s has %v, and the site %v; %d serve, and the mirror says %v", folder, got, want, len(s.serving()), err)
		}
	}
	s.forked = false
}

// playStories plays one story for each seed. The seed fixes what happens, but not when followers ask.
func playStories(t *testing.T, seeds uint64, newDisk func(*testing.T) string, fill func(string, bool)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, func(t *testing.T) {
				s := &story{
					T: t, rand: rand.New(rand.NewPCG(seed, 0)), first: newFirst(t), mirror: t.TempDir(), fill: fill,
					off: map[*holder]bool{}, full: map[*holder]bool{}, had: map[string]map[string]bool{}, shown: map[string]texts{}, mayGo: map[string]bool{},
					missed: map[*holder]bool{},
				}
				s.followers = []*holder{s.first.inviteTo(newDisk(t)), s.first.inviteTo(newDisk(t))}
				s.mend()
				events := []func(){
					s.change, s.change, s.change, s.change, s.runMirror, s.toggleMount, s.oldDisk, s.checkAgreed,
					func() { s.toggle(s.first) },
					func() { s.tell("add a link"); s.first.addReader(fmt.Sprint("reader", len(s.told))) },
					func() { s.toggle(s.followers[s.rand.IntN(2)]) },
					func() { s.toggle(s.followers[s.rand.IntN(2)]) },
					func() { s.toggleRoom(s.followers[s.rand.IntN(2)]) },
				}
				for range 40 {
					events[s.rand.IntN(len(events))]()
					s.pass(time.Duration(1+s.rand.IntN(50)) * 100 * time.Millisecond)
				}
				s.mend()
			})
		})
	}
}

var stories = flag.Uint64("stories", 6, "how many seeds to play")

func TestCopiesLoseNothingAndAgreeWhateverHappens(t *testing.T) {
	long.Test(t)
	playStories(t, *stories, (*testing.T).TempDir, nil)
}

// site returns the hash of each file that a holder lists.
func (h *holder) site() texts {
	listed := texts{}
	for e := range filelist.Entries(h.get(filelist.ListPath).Body.Bytes()) {
		if !e.IsFolder() {
			listed[e.Name] = e.Sum.String()
		}
	}
	return listed
}

func hashesIn(folder string) texts {
	hashes := siteIn(folder)
	for name, text := range hashes {
		hashes[name] = filelist.Sum(sha256.Sum256([]byte(text))).String()
	}
	return hashes
}
