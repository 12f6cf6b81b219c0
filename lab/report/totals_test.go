package report

import (
	"testing"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

func TestTotalsAndSitesShowPlantedFailuresButNoneOfTheTail(t *testing.T) {
	const page, download, slowSite, failingSite = 51200, 1 << 20, 3, 7
	recipe := workload.NewRecipe(0, 1).For(workload.Even)
	recipe.Routers, recipe.FetchesPerS, recipe.Deadline = 20, 4, 2000
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	run, j := flawlessRunOf(w) // in which every fetch of the tail fails
	j.Saved, j.Views = nil, nil
	if r := Build(run); *r.Total.DeliveredShare != 1 || r.Loads["main"].Fetches != 2400 || len(r.Sites) != 10 || *r.Sites[0].P99 != 500 {
		t.Fatalf("with no fault: %+v; %+v; %d sites", r.Total, r.Loads["main"], len(r.Sites))
	}
	asked, lost, pages := 0, 0, map[int]int{}
	for _, f := range w.Fetches()[:2400] {
		if asked += f.Bytes; f.Bytes == page {
			pages[f.Block]++
		}
		switch {
		case f.Bytes == download || f.Bytes == page && f.Block == failingSite && pages[f.Block] <= 3:
			j.Fetches[f.ID].Wait, lost = record.Never, lost+f.Bytes
		case f.Bytes == page && f.Block == slowSite && pages[f.Block] <= 3:
			j.Fetches[f.ID].Wait = 1900
		}
	}
	r := Build(run)
	if got := r.Total; *got.DeliveredShare != ratio(asked-lost, asked) || got.Fetches[page].Failed != 3 || *got.Fetches[page].P99 != 500 {
		t.Errorf("%d of %d bytes were lost, and the share delivered is %v, with pages %+v", lost, asked, *got.DeliveredShare, got.Fetches[page])
	}
	if s := r.Sites; s[0].Block != failingSite || s[0].P99 != nil || s[1].Block != slowSite || *s[1].P99 != 1900 || *s[2].P99 != 500 {
		t.Errorf("the worst sites are %+v", s[:3])
	}
}
