package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// Each reader's router fails amid a download, and the next begins only then. So the site never has two readers.
func TestReadersWhoHaveVanishedAreNoCrowd(t *testing.T) {
	long.Test(t)
	m, readers := withOutsiders(t, 12, 18, 1)
	for i, r := range readers {
		join(r, m.Routers[1+i%11])
	}
	owner := m.Start().Routers[0]
	block := owner.Claim(2)
	for _, r := range readers {
		download := r.Fetch(block, 1000)
		m.Must("the download begins", promised, func() bool { return download.Body.Len() > 0 })
		r.Kill()
		m.Run(4 * time.Second)
	}
	m.Routers[5].Fetch(block, 50).From(owner, 2*time.Second)
	if owner.Node.Block(block).Crowded {
		t.Error("a site that had one reader at a time is called crowded")
	}
}
