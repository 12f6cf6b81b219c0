package node

import "lanternwick.org/wick/internal/core/doorset"

func (n *Node) DoorSets() *doorset.Sets { return n.sets }
