package warm

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/toll"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/workload"
)

// EnoughDoors is how many doors must be sure to open before the lab can foresee a mesh from them alone.
const EnoughDoors = 8 * claim.MaxHeralds

// A Levy puts settled tolls into the states that routers start from.
type Levy struct {
	w     *workload.Workload
	ends  [][]workload.End
	tolls []int
	mesh  *friendmap.Map
}

// NewLevy takes each router's toll.
func NewLevy(w *workload.Workload, tolls []int) *Levy {
	mesh := friendmap.New(w, node.LinkCost)
	mesh.Levy(tolls)
	return &Levy{w: w, ends: w.Ends(), tolls: tolls, mesh: mesh}
}

// State returns a router's stored state with its toll, and with its uplink if it would have measured that.
// The router still measures again as it starts.
func (l *Levy) State(router int, stored []byte) ([]byte, error) {
	measured := 0
	if l.w.UnknownUplinks {
		measured = l.w.KnownKbit(l.ends[router])
	}
	return node.WithToll(stored, measured, toll.State{Toll: uint8(l.tolls[router]), Amid: l.mesh.AmidTolls(router)})
}
