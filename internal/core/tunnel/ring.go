package tunnel

// ring is a queue whose items keep their number: first, first+1 and so on.
type ring[T any] struct {
	items      []T // the length is zero or a power of two
	first, end uint64
}

const minRingSize = 8

func (r *ring[T]) len() int { return int(r.end - r.first) }

func (r *ring[T]) has(n uint64) bool { return r.first <= n && n < r.end }

func (r *ring[T]) at(n uint64) *T { return &r.items[n&uint64(len(r.items)-1)] }

func (r *ring[T]) front() *T { return r.at(r.first) }

func (r *ring[T]) push(item T) {
	if r.len() == len(r.items) {
		r.resize(max(minRingSize, 2*len(r.items)))
	}
	*r.at(r.end) = item
	r.end++
}

func (r *ring[T]) pop() T {
	var zero T
	item := *r.front()
	*r.front() = zero
	r.first++
	return item
}

// skip uses up a number without storing anything. The ring must be empty.
func (r *ring[T]) skip() {
	r.first++
	r.end++
}

// shrink gives back the memory that a burst took.
func (r *ring[T]) shrink() {
	if len(r.items) > minRingSize && r.len() <= minRingSize {
		r.resize(minRingSize)
	}
}

func (r *ring[T]) resize(size int) {
	old := *r
	r.items = make([]T, size)
	for n := r.first; n < r.end; n++ {
		*r.at(n) = *old.at(n)
	}
}
