package tunnel

import "container/heap"

// resendQueue holds the numbers of lost payloads. The lowest goes first, also if it was lost
// again, since the friend can deliver nothing that lies behind it.
type resendQueue []uint64

func (q resendQueue) Len() int           { return len(q) }
func (q resendQueue) Less(i, j int) bool { return q[i] < q[j] }
func (q resendQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

// Push and Pop only complete heap.Interface. Their values would be allocated, so push and pop pass none.
func (q *resendQueue) Push(any) {}
func (q *resendQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (q *resendQueue) push(sequence uint64) {
	*q = append(*q, sequence)
	heap.Push(q, nil)
}

func (q *resendQueue) pop() { heap.Pop(q) }

func (q *resendQueue) shrink() {
	if len(*q) == 0 {
		*q = nil
	}
}
