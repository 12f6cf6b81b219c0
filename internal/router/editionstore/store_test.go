package editionstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/edition"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, path string) (*Store, edition.Holder) {
	t.Helper()
	s, h, err := Open(path)
	must(t, err)
	return s, h
}

func file(name, text string) edition.Found {
	return edition.Found{Name: name, Content: edition.Content{Kind: edition.File, Size: int64(len(text)), Sum: sha256.Sum256([]byte(text))}}
}

func edit(h *edition.Holder, name, text string) {
	h.Scan(edition.Scan{Found: []edition.Found{file(name, text)}})
}

func site(files int) (h edition.Holder) {
	h.Begin(edition.Run{1})
	var found []edition.Found
	for i := range files {
		found = append(found, file(fmt.Sprint("page-", i), fmt.Sprint(i)))
	}
	h.Scan(edition.Scan{Found: found})
	return h
}

func whole(h edition.Holder) string { return string(h.AppendUpdate(nil, &edition.Holder{})) }

func size(t *testing.T, path string) int64 {
	t.Helper()
	info, err := os.Stat(path)
	must(t, err)
	return info.Size()
}

// history saves a few editions, and returns each with the length that the file then had.
func history(t *testing.T, path string) (states []string, ends []int64) {
	s, _ := open(t, path)
	h := site(3)
	for i := range 4 {
		edit(&h, "page-1", fmt.Sprint("draft ", i))
		h.SetMemo("place", fmt.Sprint(i))
		must(t, s.Save(h))
		states, ends = append(states, whole(h)), append(ends, size(t, path))
	}
	return states, ends
}

func TestWritesFollowTheChangeAndTheFileStaysSmall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "editions", "block")
	s, _ := open(t, path)
	h := site(2000)
	must(t, s.Save(h))
	first := size(t, path)
	must(t, s.Save(h))
	edit(&h, "page-7", "x")
	must(t, s.Save(h))
	if grown := size(t, path) - first; grown <= 0 || grown > 120 {
		t.Errorf("an idle save and an edit have added %d bytes to %d", grown, first)
	}
	for i := range 100 {
		h.SetMemo("large", strings.Repeat("x", 10_000+i))
		must(t, s.Save(h))
	}
	if now := size(t, path); now > 2*(first+11_000)+slack {
		t.Errorf("the file has grown from %d to %d bytes", first, now)
	}
	if _, got := open(t, path); whole(got) != whole(h) {
		t.Error("it opens as another holder")
	}
}

func TestACrashAtAnyByteLeavesTheLastSave(t *testing.T) {
	path := filepath.Join(t.TempDir(), "block")
	states, ends := history(t, path)
	data, err := os.ReadFile(path)
	must(t, err)
	for cut := ends[0]; cut < ends[len(ends)-1]; cut++ {
		for _, tail := range [][]byte{nil, make([]byte, 300)} {
			torn := append(bytes.Clone(data[:cut]), tail...)
			must(t, os.WriteFile(path, torn, 0o600))
			must(t, os.RemoveAll(path+StampSuffix))
			want := slices.IndexFunc(ends, func(end int64) bool { return !bytes.HasPrefix(torn, data[:end]) }) - 1
			if want < 0 {
				want = len(ends) - 1
			}
			s, h := open(t, path)
			if s.Damaged() || whole(h) != states[want] {
				t.Fatalf("cut at %d, it is not save %d; damaged: %v", cut, want, s.Damaged())
			}
			if cut%16 != 0 {
				continue
			}
			h.SetMemo("after", "the crash")
			must(t, s.Save(h))
			if _, again := open(t, path); whole(again) != whole(h) {
				t.Fatalf("cut at %d, the next save is lost", cut)
			}
		}
	}
}

func TestDamageIsAnOldDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "block")
	history(t, path)
	data, err := os.ReadFile(path)
	must(t, err)
	for at := range data {
		if at == len(magic) {
			continue
		}
		spoilt := bytes.Clone(data)
		spoilt[at] ^= 0x10
		must(t, os.WriteFile(path, spoilt, 0o600))
		if s, _ := open(t, path); !s.Damaged() || s.AsWritten() {
			t.Fatalf("damage at byte %d is not noticed", at)
		}
	}
	s, h := open(t, path)
	must(t, s.Save(h))
	if s, again := open(t, path); s.Damaged() || whole(again) != whole(h) {
		t.Error("a save does not mend it")
	}
}

func TestALaterVersionIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "block")
	must(t, os.WriteFile(path, append([]byte(magic), version+1), 0o600))
	if _, _, err := Open(path); err == nil || !strings.Contains(err.Error(), "upgrade wick") {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatIsReplacedBeneathTheStoreIsWrittenAnew(t *testing.T) {
	path := filepath.Join(t.TempDir(), "block")
	s, _ := open(t, path)
	h := site(3)
	must(t, s.Save(h))
	old, err := os.ReadFile(path)
	must(t, err)
	for i, replace := range []func() error{
		func() error { return os.Remove(path) },
		func() error { return os.WriteFile(path, old, 0o600) },
	} {
		must(t, replace())
		edit(&h, "page-1", fmt.Sprint("draft ", i))
		must(t, s.Save(h))
		if _, got := open(t, path); whole(got) != whole(h) {
			t.Errorf("case %d opens as another holder", i)
		}
	}
}

func TestANewFollowerIsSavedToo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "block")
	s, h := open(t, path)
	must(t, s.Save(h))
	if s, got := open(t, path); s.Damaged() || whole(got) != "" {
		t.Error("it does not open as it was")
	}
}

func TestAFileOfVersion1OpensWholeAndIsWrittenAnew(t *testing.T) {
	data, err := os.ReadFile("testdata/version-1")
	must(t, err)
	path, page := filepath.Join(t.TempDir(), "block"), edition.Path{Name: "page-0"}
	must(t, os.WriteFile(path, data, 0o600))
	s, h := open(t, path)
	if entries := h.Edition().At(page); s.Damaged() || !entries.Is(file("", "edited").Content) || !entries.LeftBehind(file("", "0").Content) {
		t.Fatalf("it has %+v", entries)
	}
	h.Begin(edition.Run{2})
	edit(&h, page.Name, "again")
	must(t, s.Save(h))
	data, err = os.ReadFile(path)
	must(t, err)
	if _, again := open(t, path); data[len(magic)] != version || whole(again) != whole(h) || !again.Edition().At(page).Is(file("", "again").Content) {
		t.Errorf("it is of version %d, and has %+v", data[len(magic)], again.Edition().At(page))
	}
}
