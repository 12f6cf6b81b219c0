package edition

import (
	"iter"

	"github.com/google/btree"
)

type ordered[T any] interface{ before(T) bool }

// A tree is a sorted set whose copies share memory. A copy that is to be changed calls fork first,
// and from then on copies only the nodes that it touches. The zero tree is empty.
type tree[T ordered[T]] struct{ nodes *btree.BTreeG[T] }

func (t *tree[T]) fork() {
	if t.nodes == nil {
		t.nodes = btree.NewG(16, T.before)
		return
	}
	// Clone writes to its receiver, which other goroutines may be reading.
	shallow := *t.nodes
	t.nodes = shallow.Clone()
}

func (t tree[T]) isEmpty() bool { return t.nodes == nil || t.nodes.Len() == 0 }

func (t tree[T]) put(item T) { t.nodes.ReplaceOrInsert(item) }

func (t tree[T]) remove(item T) { t.nodes.Delete(item) }

func (t tree[T]) get(key T) (item T, found bool) {
	if t.nodes == nil {
		return item, false
	}
	return t.nodes.Get(key)
}

func (t tree[T]) from(key T) iter.Seq[T] {
	return func(yield func(T) bool) {
		if t.nodes != nil {
			t.nodes.AscendGreaterOrEqual(key, yield)
		}
	}
}
