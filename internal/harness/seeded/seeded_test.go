package seeded

import (
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func needsRuntime(t *testing.T) {
	if os.Getenv(choice) == "" {
		t.Skip("it needs the runtime that .ci/seeded builds")
	}
}

// drawEverything prints all that a seed is to decide.
func drawEverything(t *testing.T, start time.Time) {
	time.Sleep(time.Until(start))
	file, ready, alsoReady := filepath.Join(t.TempDir(), "file"), make(chan int), make(chan int)
	close(ready)
	close(alsoReady)
	var all sync.WaitGroup
	for n := range 20 {
		all.Go(func() {
			time.Sleep(time.Duration(n%3) * time.Second)
			if err := os.WriteFile(file, make([]byte, 4<<20), 0o600); err != nil {
				t.Error(err)
			}
			select {
			case <-ready:
				fmt.Println("drawn: goroutines", n)
			case <-alsoReady:
				fmt.Println("drawn: goroutines", -n)
			}
		})
	}
	all.Wait()
	names := map[string]bool{}
	for n := range 20 {
		names[fmt.Sprint(n)] = true
	}
	for name := range names {
		fmt.Println("drawn: maps", name)
	}
	info, err := os.Stat(file)
	if err != nil || info.ModTime().Sub(start).Abs() > time.Second {
		t.Fatalf("a file is dated %v, %v in a test that starts at %v", info, err, start)
	}
	fmt.Println("drawn: keys", crand.Text())
	fmt.Println("drawn: numbers", rand.Int())
	fmt.Println("drawn: dates", time.Now().UnixNano(), info.ModTime().UnixMilli())
}

func TestASeedDecidesAllThatIsDrawn(t *testing.T) {
	if os.Getenv(playedSeed) != "" {
		start := Start()
		Test(t, func(t *testing.T) { drawEverything(t, start) })
		return
	}
	needsRuntime(t)
	var outputs []string
	for _, seed := range []uint64{1, 1, 2} {
		output, err := play(t.Name(), seed)
		if err != nil {
			t.Fatal(output, err)
		}
		outputs = append(outputs, output)
	}
	for _, kind := range []string{"goroutines", "maps", "keys", "numbers", "dates"} {
		of := func(run int) []string {
			return regexp.MustCompile("drawn: "+kind+".*").FindAllString(outputs[run], -1)
		}
		if !slices.Equal(of(0), of(1)) || slices.Equal(of(0), of(2)) {
			t.Errorf("one seed gives %q and %q, and another %q", of(0), of(1), of(2))
		}
	}
}

func TestAVerdictComesBackFromTheSeedsProcess(t *testing.T) {
	if seed := os.Getenv(playedSeed); seed != "" {
		Test(t, func(t *testing.T) {
			if seed == "13" {
				t.Error("planted")
			}
		})
		return
	}
	needsRuntime(t)
	if output, err := play(t.Name(), 13); err == nil || !strings.Contains(output, "planted") {
		t.Errorf("a failure gives %q, %v", output, err)
	}
	if output, err := play(t.Name(), 14); err != nil {
		t.Errorf("a success gives %q, %v", output, err)
	}
	if _, err := play("TestThatIsNotThere", 14); err == nil {
		t.Error("a test that has not run passes")
	}
}

func TestStoredSeedsFollowTheOneFromTheName(t *testing.T) {
	seeds, err := seedsOf("a", "stored", "a 7\nab 8\nb 9\na 10\n")
	if want := []uint64{0xe40c292c, 7, 10}; err != nil || !slices.Equal(seeds, want) {
		t.Errorf("the seeds are %v, %v; want %v", seeds, err, want)
	}
	if seeds, err := seedsOf("a", "sorted", ""); err == nil {
		t.Errorf("a slip gives %v", seeds)
	}
}
