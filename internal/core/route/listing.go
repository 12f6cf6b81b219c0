package route

import (
	"slices"
	"time"
)

// A listing is the number in a Listed. From its lowest bit up, it says whether
// the sender is caught up, its price, and how many doors it takes the mesh to have.
const (
	priceShift = 1
	sizeShift  = 6
)

func (t *Table) listing() uint32 {
	return uint32(t.meshSize<<sizeShift | t.price<<priceShift | when(t.catchUp.done, 1))
}

func (l *link) hearListing(number uint32) {
	l.heardListed, l.friendCaughtUp = true, number&1 != 0
	l.price, l.meshSize = int(min(number%(1<<sizeShift)>>priceShift, maxPrice)), int(min(number>>sizeShift, MaxDoors))
}

// words returns what friends have listed, in ascending order, or one 0 if none has.
func (t *Table) words(word func(*link) int) (words []int) {
	for _, l := range t.links {
		if l.heardListed {
			words = append(words, word(l))
		}
	}
	slices.Sort(words)
	if len(words) == 0 {
		return []int{0}
	}
	return words
}

// MeshSize returns how many doors the mesh has at least, by the word of most friends.
func (t *Table) MeshSize() int {
	sizes := t.words(func(l *link) int { return l.meshSize })
	return sizes[(len(sizes)-1)/2]
}

// TellMeshSize gives friends our word on that, if it has changed by more than a sixteenth.
func (t *Table) TellMeshSize(now time.Duration, doors int) {
	if max(doors-t.meshSize, t.meshSize-doors) > t.meshSize/16 {
		t.meshSize = doors
		t.relist()
		t.scheduleTick(now)
	}
}

func (t *Table) relist() {
	for _, l := range t.links {
		l.toList = true
	}
}
