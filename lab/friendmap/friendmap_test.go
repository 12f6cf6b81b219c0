package friendmap_test

import (
	"testing"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/workload"
)

func TestBothSearchesFindTheCheapestPaths(t *testing.T) {
	w, err := workload.Generate(workload.NewRecipe(200, 1))
	if err != nil {
		t.Fatal(err)
	}
	m, visited := friendmap.New(w, node.LinkCost), 0
	tree := m.Tree(17)
	m.Explore(17, func(p friendmap.Path) bool {
		if visited++; p.Cost != int(tree.Metric[p.End]) {
			t.Errorf("router %d is at %d by one search and %d by the other", p.End, p.Cost, tree.Metric[p.End])
		}
		for _, l := range m.Links[p.End] {
			if through := int(tree.Metric[l.To]) + l.Cost; through < p.Cost || int(tree.Next[p.End]) == l.To && through != p.Cost {
				t.Errorf("router %d is at %d, and at %d through %d", p.End, p.Cost, through, l.To)
			}
		}
		return true
	})
	if visited != m.Routers() || len(tree.Order) != m.Routers() {
		t.Errorf("the searches reached %d and %d of %d routers", visited, len(tree.Order), m.Routers())
	}
}
