package daemon

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestStoredSamplesOpen(t *testing.T) {
	var mark earlyMark
	check(t, mark.load(filepath.Join("testdata", earlyFile)))
	if network, err := loadJSON[string](filepath.Join("testdata", networkFile)); network != "lanternwick" {
		t.Errorf("got %q, %v", network, err)
	}
	var v volume
	check(t, v.load(filepath.Join("testdata", volumeFile)))
	if mark.stored.Load() != 1799150400 || v.months["2026-12"] != 481e9 {
		t.Errorf("got %d and %v", mark.stored.Load(), v.months)
	}
}

func TestARouterStartsAlthoughOneOfItsFilesIsDamaged(t *testing.T) {
	long.Test(t)
	dir := newDir(t)
	run := func() error {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		return Run(ctx, dir.Path(""), Options{Ready: func(*Daemon) { stop() }})
	}
	check(t, run())
	check(t, os.WriteFile(dir.Path(networkFile), make([]byte, 99), 0o600))
	knownbug.Expect(t, "damaged-file-stops-the-router", run())
}

func TestUnreadableFileStopsTheStartAndStays(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ name, content, want string }{
		{earlyFile, "", "damaged"},
		{earlyFile, `{"value":1}`, "damaged"},
		{volumeFile, `{"version":1,"value":{"2027-01":-1}}`, "damaged"},
		{volumeFile, `{"version":2,"value":[]}`, "upgrade wick"},
		{hidingFile, "nonsense", "delete it to draw new guards"},
	} {
		dir := newDir(t)
		check(t, os.WriteFile(dir.Path(c.name), []byte(c.content), 0o600))
		err := Run(t.Context(), dir.Path(""), Options{Ready: func(*Daemon) { t.Fatalf("it started with %q", c.content) }})
		if err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(err.Error(), c.name) {
			t.Errorf("%s holding %q: %v", c.name, c.content, err)
		}
		if after, _ := os.ReadFile(dir.Path(c.name)); string(after) != c.content {
			t.Errorf("%s was changed to %q", c.name, after)
		}
	}
}

func TestTheStartClearsAwayHalfWrittenFiles(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, _ := pair(t, Options{})
		owner.hold(0)
		owner.stop()
		state, err := owner.dir.State()
		check(t, err)
		check(t, os.MkdirAll(owner.dir.Path(editionsFolder), 0o700))
		leftovers := []string{"." + hidingFile + ".new123", "." + archiveFile + ".new4", editionsFolder + "/." + state.Blocks[0].Address.Host() + ".new5"}
		for _, name := range leftovers {
			check(t, os.WriteFile(owner.dir.Path(name), []byte("half"), 0o600))
		}
		start(t, owner.dir, Options{})
		for _, name := range leftovers {
			if _, err := os.Stat(owner.dir.Path(name)); err == nil {
				t.Errorf("%s is still there", name)
			}
		}
	})
}

func TestStoredVolumeStaysAheadOfTheTrueOne(t *testing.T) {
	v := volume{months: map[string]uint64{"1970-01": 1, "2026-10": 2, "2026-11": 3, "2026-12": 4}, month: "2027-01", limit: 1e9}
	writes := 0
	for used := uint64(0); used < 2*v.limit; used += v.step() / 2 {
		if used > 0 && v.stored < min(used, v.limit) {
			t.Fatalf("a crash at %d bytes would leave %d", used, v.stored)
		}
		v.months[v.month], v.capped = used, used >= v.limit
		if months := v.toStore(false); months != nil {
			v.stored = months[v.month]
			writes++
		}
	}
	if writes > 2*stepsPerCap || len(v.months) != monthsKept || v.months["2026-12"] != 4 {
		t.Errorf("%d writes left %v", writes, v.months)
	}
}

func FuzzStoredCounts(f *testing.F) {
	f.Add([]byte(`{"version":1,"value":{"2026-12":481,"":1,"x":2,"y":3,"z":18446744073709551615}}`))
	f.Add([]byte(`{"version":1,"value":null}`))
	f.Add([]byte(`{"version":1,"value":-1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "file")
		check(t, os.WriteFile(path, content, 0o600))
		_ = new(earlyMark).load(path)
		v := volume{limit: 1e9}
		if v.load(path) == nil && len(v.toStore(true)) > monthsKept {
			t.Errorf("it keeps %v", v.months)
		}
	})
}
