package workload

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func withReading(t *testing.T, r Reading) *Workload {
	t.Helper()
	recipe := NewRecipe(20, 1)
	recipe.Fetching, recipe.FetchesPerS = 100_000, 10
	w, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	w.Loads[0].Reading = r
	if w, err = Parse(w.Encode()); err != nil {
		t.Fatal(err)
	}
	return w
}

func expectShare(t *testing.T, what string, fetches []Fetch, want float64, counts func(Fetch) bool) {
	t.Helper()
	left := slices.DeleteFunc(slices.Clone(fetches), counts)
	if got := 1 - float64(len(left))/float64(len(fetches)); math.Abs(got-want) > 0.02 {
		t.Errorf("%s: a share of %.3f, want %.3f", what, got, want)
	}
}

func TestDocumentsAndLaterPagesChangeNoOtherDraw(t *testing.T) {
	plain := withReading(t, Reading{})
	if text := string(plain.Encode()); strings.Contains(text, "document") || strings.Contains(text, "later") {
		t.Error("fields that are not used would change the digest of older workloads")
	}
	all := withReading(t, Reading{Documents: 5, DocumentZipf: 1, UniquePercent: 10, TextPercent: 50, LaterPercent: 50, LaterAfter: 1000}).Fetches()
	first := slices.DeleteFunc(all, func(f Fetch) bool { return f.Later })
	for i := range first {
		first[i].ID, first[i].Document, first[i].Text = i, 0, false
	}
	if !reflect.DeepEqual(first, plain.Fetches()) {
		t.Error("the first fetches differ")
	}
}

func TestDocumentsHaveTheirShares(t *testing.T) {
	fetches := withReading(t, Reading{Documents: 3, DocumentZipf: 1, UniquePercent: 12}).Fetches()
	for document, want := range []float64{0.12, 0.48, 0.24, 0.16} {
		expectShare(t, "a document", fetches, want, func(f Fetch) bool { return f.Document == document })
	}
	fetches = withReading(t, Reading{Documents: 100, UniquePercent: 50, TextPercent: 30}).Fetches()
	expectShare(t, "prose", fetches, 0.3, func(f Fetch) bool { return f.Text })
	text := map[[4]int]bool{}
	for _, f := range fetches {
		name := [4]int{f.Block, f.Service, f.Bytes, f.Document}
		if was, seen := text[name]; seen && f.Document > 0 && was != f.Text {
			t.Fatalf("document %v is prose for only some readers", name)
		}
		text[name] = f.Text
	}
}

func TestARampRisesEvenly(t *testing.T) {
	// Its four quarters have 1, 3, 4 and 4 twelfths of the fetches.
	fetches := withReading(t, Reading{Ramp: 50_000}).Fetches()
	for quarter, want := range []float64{1.0 / 12, 3.0 / 12, 4.0 / 12, 4.0 / 12} {
		expectShare(t, "a quarter", fetches, want, func(f Fetch) bool { return int(f.At/25_000) == quarter })
	}
}

func TestALaterPageFollowsAVisitOfItsReaderToItsService(t *testing.T) {
	w := withReading(t, Reading{LaterPercent: 60, LaterAfter: 200})
	fetches, visits := w.Fetches(), map[[3]int][]Millis{}
	expectShare(t, "later pages", fetches, 0.6, func(f Fetch) bool { return f.Later })
	for _, f := range fetches {
		visit := [3]int{f.Client, f.Block, f.Service}
		follows := slices.ContainsFunc(visits[visit], func(at Millis) bool { return within(f.At-at, 101, 300) })
		if f.Later && (!follows || f.Bytes != 50<<10 || f.At >= w.Loads[0].End) {
			t.Fatalf("%+v came after %v", f, visits[visit])
		}
		visits[visit] = append(visits[visit], f.At)
	}
}

func TestReadingThatMakesNoSenseIsRefused(t *testing.T) {
	for want, r := range map[string]Reading{
		"documents": {Documents: -1}, "document_zipf": {DocumentZipf: math.NaN()}, "unique_percent": {UniquePercent: 101},
		"text_percent": {TextPercent: -1}, "ramp_ms": {Ramp: -1}, "later_percent": {LaterPercent: 100, LaterAfter: 1}, "later_after_ms": {LaterPercent: 1},
	} {
		w := withReading(t, Reading{})
		w.Loads[0].Reading = r
		if err := w.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v", r, err)
		}
	}
}
