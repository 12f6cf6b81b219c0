package workload

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

const smallPath = "../../workloads/small.json"

func open(t testing.TB, path string) *Workload {
	t.Helper()
	w, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestSmallMatchesTheFiguresOfTheFormat(t *testing.T) {
	w := open(t, smallPath)
	history := NewHistory(w)
	var main [][5]int
	scored := 0
	for _, f := range w.Fetches() {
		if w.Loads[f.Load].Name == "main" {
			main = append(main, [5]int{int(f.At), f.Client, f.Block, f.Service, f.Bytes})
			if history.Scored(f) {
				scored++
			}
		}
	}
	if want := [][5]int{{403, 20, 0, 0, 51200}, {627, 18, 1, 0, 51200}}; !reflect.DeepEqual(main[:2], want) {
		t.Errorf("first fetches are %v, want %v", main[:2], want)
	}
	if len(main) != 600 || scored != 338 {
		t.Errorf("%d of %d fetches are scored, want 338 of 600", scored, len(main))
	}
}

func TestShippedFilesSurviveSaving(t *testing.T) {
	long.Test(t)
	paths, _ := filepath.Glob("../../workloads/*.json*")
	if len(paths) < 5 {
		t.Fatalf("found only %v", paths)
	}
	for _, path := range paths {
		w, again := open(t, path), filepath.Join(t.TempDir(), filepath.Base(path))
		if err := w.Save(again); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(w, open(t, again)) {
			t.Errorf("%s changed", path)
		}
	}
}

func TestLoneFailures(t *testing.T) {
	var times []Millis
	for _, e := range open(t, "../../workloads/lanternwick-steady.json.gz").LoneFailures() {
		times = append(times, e.At)
	}
	if want := []Millis{5000, 40000, 75000}; !reflect.DeepEqual(times, want) {
		t.Errorf("lone failures at %v, want %v", times, want)
	}
}

// joinedBySearch is the format's definition, step by step.
func joinedBySearch(w *Workload, a, b int, from, to Millis) bool {
	state, ends := NewState(w), w.Ends()
	joined := func() bool {
		seen := map[int]bool{a: state.Up(a)}
		for queue := []int{a}; len(queue) > 0 && seen[a]; queue = queue[1:] {
			for _, e := range ends[queue[0]] {
				if !seen[e.Friend] && state.Up(e.Friend) && state.Passes(e.Link, queue[0]) && state.Passes(e.Link, e.Friend) {
					seen[e.Friend] = true
					queue = append(queue, e.Friend)
				}
			}
		}
		return seen[b]
	}
	now := from
	for _, e := range w.Steps() {
		if e.At >= to {
			break
		}
		if e.At > now && !joined() {
			return false
		}
		now = max(now, e.At)
		state.Apply(e)
	}
	return joined()
}

func TestJoinedAgreesWithASearch(t *testing.T) {
	long.Test(t)
	w := open(t, "../../workloads/medium.json.gz")
	history, random := NewHistory(w), rand.New(rand.NewPCG(1, 1))
	outcomes := map[bool]int{}
	for range 400 {
		a, b := random.IntN(len(w.Routers)), random.IntN(len(w.Routers))
		from := Millis(random.IntN(int(w.Duration)))
		to := from + 1 + Millis(random.IntN(60_000))
		want := joinedBySearch(w, a, b, from, to)
		if history.Joined(a, b, from, to) != want {
			t.Fatalf("routers %d and %d from %d to %d: want %v", a, b, from, to, want)
		}
		outcomes[want]++
	}
	if outcomes[true] < 20 || outcomes[false] < 20 {
		t.Errorf("the cases are lopsided: %v", outcomes)
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	good := string(open(t, smallPath).Encode())
	for _, c := range []struct{ old, replacement, want string }{
		{`"format":1`, `"format":2`, "format 2"},
		{`"format":1`, `"format":1,"extra":0`, `unknown field "extra"`},
		{`"format":1`, `"Format":1`, `unknown field "Format"`},
		{`"duration_ms":360000`, `"duration_ms":1.5`, "duration_ms"},
		{`"per_s":2,`, ``, `"per_s" is missing`},
		{`"observers":[15,16]`, `"observers":[16,15]`, "ascending"},
		{`[[0,1,`, `[[1,0,`, "the lower first"},
		{`[17500,1200,1000,10000]`, `[17500,1200,1000]`, "list of 4"},
		{`[17500,1200,1000,10000]`, `[17500,1200,1000,0]`, "out of range"},
		{`[1,[2,5]]`, `[1,[2,6]]`, "different members"},
		{`"blocks":[0,67]`, `"blocks":[1,67]`, "do not exist"},
		{`"do":"heal"`, `"do":"mend"`, "unknown action"},
		{`"do":"heal"`, `"do":"heal","router":1`, `unknown field "router"`},
		{`"from":11`, `"from":0`, "not an end"},
		{`"at_ms":40000`, `"at_ms":400`, "out of order"},
		{`"disk":"old"`, `"disk":"new"`, "kept, old or empty"},
		{`"block":50`, `"block":49`, "already claimed"},
	} {
		_, err := Parse([]byte(strings.Replace(good, c.old, c.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.replacement, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	small, err := os.ReadFile(smallPath)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(small)
	f.Add([]byte(`{"format":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		again, err := Parse(w.Encode())
		if err != nil || again.Digest() != w.Digest() {
			t.Fatalf("does not survive encoding: %v", err)
		}
	})
}
