package engine

import "time"

type entry struct {
	at    time.Duration
	order uint64 // the poster, then its count of posts
	event Event
}

func (a *entry) before(b *entry) bool {
	return a.at < b.at || (a.at == b.at && a.order < b.order)
}

// queue is a binary heap. container/heap would allocate for every event.
type queue []entry

func (q *queue) push(item entry) {
	*q = append(*q, item)
	heap := *q
	i := len(heap) - 1
	for i > 0 && item.before(&heap[(i-1)/2]) {
		heap[i] = heap[(i-1)/2]
		i = (i - 1) / 2
	}
	heap[i] = item
}

func (q *queue) pop() entry {
	heap := *q
	n := len(heap) - 1
	first, item := heap[0], heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&item) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i] = item
	heap[n] = entry{}
	*q = heap[:n]
	return first
}
