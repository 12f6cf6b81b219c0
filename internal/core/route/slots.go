package route

import (
	"iter"
	"math/bits"
)

// slot is a door's position in every per-door array, and its ID in the updates we send.
type slot uint16

const noSlot = ^slot(0)

const pageSize = 128

// paged is an array that grows without copying and without spare capacity.
type paged[T any] []*[pageSize]T

func (p paged[T]) at(s slot) *T { return &p[s/pageSize][s%pageSize] }
func (p paged[T]) len() slot    { return slot(len(p) * pageSize) }

func (p *paged[T]) growTo(n slot) {
	for p.len() < n {
		*p = append(*p, new([pageSize]T))
	}
}

// slotSet is a bit set. Its cursor goes round, so no member waits for ever.
type slotSet struct {
	words  []uint64
	len    int
	cursor slot
}

func (set *slotSet) add(s slot) {
	word, bit := int(s/64), uint64(1)<<(s%64)
	if word >= len(set.words) {
		set.words = append(set.words, make([]uint64, word+1-len(set.words))...)
	}
	if set.words[word]&bit == 0 {
		set.words[word] |= bit
		set.len++
	}
}

func (set *slotSet) has(s slot) bool {
	return int(s/64) < len(set.words) && set.words[s/64]>>(s%64)&1 != 0
}

func (set *slotSet) remove(s slot) {
	if set.has(s) {
		set.words[s/64] &^= 1 << (s % 64)
		set.len--
	}
}

func (set *slotSet) addAll(other *slotSet) {
	for s := range other.all() {
		set.add(s)
	}
}

func (set *slotSet) clear() {
	if set.len > 0 {
		clear(set.words)
		set.len = 0
	}
}

// next moves the cursor to the first member at or after it. The set must not be empty.
func (set *slotSet) next() slot {
	for {
		word := int(set.cursor / 64)
		if word >= len(set.words) {
			set.cursor = 0
		} else if rest := set.words[word] >> (set.cursor % 64); rest != 0 {
			set.cursor += slot(bits.TrailingZeros64(rest))
			return set.cursor
		} else {
			set.cursor = slot(word+1) * 64
		}
	}
}

// all yields the members in order. The one just yielded may be removed.
func (set *slotSet) all() iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for i := 0; i < len(set.words) && set.len > 0; i++ {
			for word := set.words[i]; word != 0; word &= word - 1 {
				if !yield(slot(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
