// Package seeded makes a test of whole routers repeat: its keys, its date and the order of its goroutines all follow from one seed.
//
// That needs a process for each test, and a change to Go's runtime, which .ci/seeded and .ci/run build in.
// Under a plain "go test", a test draws anew in each run.
package seeded

import (
	crand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// These name environment variables. The first is "stored", "fresh" or a number. The others are set for the process that plays a seed.
const (
	choice      = "WICK_SEED"
	playedSeed  = "WICK_PLAY"
	playedStart = "WICK_PLAY_START"
)

// storedSeeds has a line with a test's name and a seed for each seed that once showed a bug.
const storedSeeds = "testdata/seeds.txt"

// Searching reports whether fresh seeds are being tried. A test without a seed need not run then.
func Searching() bool { return os.Getenv(choice) == "fresh" }

// Start returns the date at which a test's clock agrees with that of files. It must be called outside the bubble.
func Start() time.Time {
	if nanoseconds, err := strconv.ParseInt(os.Getenv(playedStart), 10, 64); err == nil {
		return time.Unix(0, nanoseconds)
	}
	return time.Now().Round(0)
}

// Test is synctest.Test with a seed. The whole test runs again in another process, so its caller must use nothing that the bubble computes.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if seed, err := strconv.ParseUint(os.Getenv(playedSeed), 10, 64); err == nil {
		// It would refuse a parallel test, though no other runs in this process.
		seeding.Do(func() { cryptotest.SetGlobalRandom(new(testing.T), seed) })
		synctest.Test(t, func(t *testing.T) {
			// Two runs that have gone different ways hardly end with the same line.
			t.Cleanup(func() { fmt.Printf("seed %d of %s ended with %s %x\n", seed, t.Name(), crand.Text(), rand.Uint64()) })
			test(t)
		})
	} else if os.Getenv(choice) == "" {
		synctest.Test(t, test)
	} else if _, again := played.LoadOrStore(t, true); !again {
		playAll(t)
	}
}

var (
	seeding sync.Once
	played  sync.Map // the tests that have been played, with all their bubbles
)

func playAll(t *testing.T) {
	t.Helper()
	stored, _ := os.ReadFile(storedSeeds) // most packages have none
	seeds, err := seedsOf(t.Name(), os.Getenv(choice), string(stored))
	if err != nil {
		t.Fatal(err)
	}
	var output string
	for _, seed := range seeds {
		if output, err = play(t.Name(), seed); err != nil {
			t.Fatalf("%s\nseed %d of %s failed (%v). To play it again in this package: .ci/seeded %[2]d -run '%[5]s'", output, seed, t.Name(), err, pattern(t.Name()))
		}
	}
	if before, _, skipped := strings.Cut(output, "--- SKIP: "+t.Name()+" "); skipped {
		reasons := logged.FindAllStringSubmatch("\n test.go:0: no reason is given\n"+before, -1)
		t.Skip(reasons[len(reasons)-1][1])
	}
	t.Log(output)
}

var logged = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.*)$`)

// seedsOf returns the seeds to play. A test's first stored seed follows from its name, so that nobody picks one that passes.
func seedsOf(name, choice, stored string) ([]uint64, error) {
	texts := []string{choice}
	switch choice {
	case "fresh":
		return []uint64{uint64(rand.Uint32())}, nil
	case "stored":
		hash := fnv.New32a()
		hash.Write([]byte(name))
		texts = []string{fmt.Sprint(hash.Sum32())}
		for line := range strings.Lines(stored) {
			if seed, found := strings.CutPrefix(strings.TrimSpace(line), name+" "); found {
				texts = append(texts, seed)
			}
		}
	}
	seeds := make([]uint64, len(texts))
	for i, text := range texts {
		var err error
		if seeds[i], err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%q is no seed", text)
		}
	}
	return seeds, nil
}

// startOf spreads the seeds' dates over a year.
func startOf(seed uint64) time.Time {
	offset := rand.New(rand.NewPCG(seed, 0)).Int64N(int64(365 * 24 * time.Hour))
	return time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(offset))
}

// pattern matches one test or subtest.
func pattern(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}

// play runs one test in a process of its own, and returns what it has logged.
func play(name string, seed uint64) (string, error) {
	again := exec.Command(os.Args[0], "-test.run="+pattern(name), "-test.v", "-test.timeout=20m")
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "test.short" || !strings.HasPrefix(f.Name, "test.") {
			again.Args = append(again.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	// The runtime collects garbage between the clock's steps. The limit is for a test that allocates much within one.
	// The length of a router's path decides how its socket is reached, so it is the same on every machine.
	again.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB", "TMPDIR=/tmp", "TZ=UTC",
		"GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"),
		fmt.Sprint(playedSeed, "=", seed), fmt.Sprint(playedStart, "=", startOf(seed).UnixNano()))
	out, err := again.CombinedOutput()
	if err == nil && !strings.Contains(string(out), "=== RUN   "+name+"\n") {
		err = errors.New("no test had that name, which must be the same in each run")
	}
	return string(out), err
}
