package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/edition"
)

func (s *sample) write(name string, data []byte) {
	if err := os.WriteFile(s.path(name), data, 0o600); err != nil {
		s.Fatal(err)
	}
}

func addSamples(f *testing.F, pattern string) {
	for _, path := range must[[]string](f)(filepath.Glob(pattern)) {
		f.Add(must[[]byte](f)(os.ReadFile(path)))
	}
}

// Check names the fault of a file, so a first holder must import whatever that accepts, and nobody what it refuses.
func FuzzEditions(f *testing.F) {
	addSamples(f, "testdata/*/r?/"+editionsFile)
	s := sampleOf(f, "0.4.0")
	f.Fuzz(func(t *testing.T, data []byte) {
		s.TB = t
		s.write("r0/"+editionsFile, data)
		s.write("r2/"+editionsFile, data)
		refusal := Check(s.path("r0"))
		if _, err := First(s.path("r0"), &s.state.Blocks[0], s.following.Offer.Folders()); (err == nil) != (refusal == nil) {
			t.Errorf("the check says %v, and the first holder %v", refusal, err)
		}
		if _, err := Follower(t.Context(), s.path("r2"), s.following); err == nil && refusal != nil {
			t.Errorf("the check says %v, and the follower nothing", refusal)
		}
	})
}

// No damage to a stock may stop the upgrade, or give followers a name outside their copies.
func FuzzStock(f *testing.F) {
	addSamples(f, "testdata/0.4.0/r0/"+stockFolder+"/*")
	s := sampleOf(f, "0.4.0")
	b := &s.state.Blocks[0]
	name := filepath.Join("r0", stockFolder, stockName(b, b.Services[0]))
	f.Add([]byte(strings.ReplaceAll(string(must[[]byte](f)(os.ReadFile(s.path(name)))), "lamps.txt", "../ps.txt")))
	f.Fuzz(func(t *testing.T, data []byte) {
		s.TB = t
		s.write(name, data)
		for file := range s.first().Edition().List(folderAt(b.Services[0].At())) {
			if !edition.ValidName(file) {
				t.Errorf("it imports %q", file)
			}
		}
	})
}

// A token comes from any mirror, and may hold a folder back. So only one that the holder has sealed is known.
func FuzzToken(f *testing.F) {
	s := sampleOf(f, "0.4.0")
	numbers, sealed := s.first().Numbers, s.token()
	for _, token := range []string{sealed, sealed[:len(sealed)-2], sealed[:2], ""} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token string) {
		if known, ahead := JudgeToken(numbers, essays, token); known != strings.EqualFold(token, sealed) || ahead {
			t.Errorf("%q is known: %v, and ahead: %v", token, known, ahead)
		}
	})
}
