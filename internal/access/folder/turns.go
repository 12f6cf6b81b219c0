package folder

import (
	"crypto/sha256"
	"errors"
	"sync"
	"time"
)

// turns gives all who want the same thing one lock and one value, for as long as any of them stays.
type turns[K comparable, V any] struct {
	mu   sync.Mutex
	open map[K]*turn[V]
}

type turn[V any] struct {
	lock  chan struct{}
	value V
	users int
	leave func()
}

func (t *turns[K, V]) join(key K) *turn[V] {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		t.open = map[K]*turn[V]{}
	}
	shared := t.open[key]
	if shared == nil {
		shared = &turn[V]{lock: make(chan struct{}, 1), leave: func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.open[key].users--
			if t.open[key].users == 0 {
				delete(t.open, key)
			}
		}}
		t.open[key] = shared
	}
	shared.users++
	return shared
}

func (t *turn[V]) unlock() { <-t.lock }

// alone does some work while nobody else does any under the same key.
func (t *turns[K, V]) alone(e *errand, key K, work func() error) error {
	turn := t.join(key)
	defer turn.leave()
	if err := e.take(turn.lock); err != nil {
		return err
	}
	defer turn.unlock()
	return work()
}

// A body is a reply that was made, not read from a file.
type body struct {
	bytes []byte
	sum   [sha256.Size]byte
}

type madeBody struct {
	*body
	began time.Time
	// That no holder has the bytes takes long to find out, so it goes for all who have waited meanwhile.
	lack   error
	lacked time.Time
}

// share makes a reply once for a crowd, and holds it once while they read. Yet nobody gets one that was begun
// before they asked, so it is never stale.
func (h *Handler) share(e *errand, key string, build func() ([]byte, error)) (_ *body, done func(), _ error) {
	asked := time.Now()
	turn := h.bodies.join(key)
	if err := e.take(turn.lock); err != nil {
		return nil, turn.leave, err
	}
	defer turn.unlock()
	if made := &turn.value; made.lacked.After(asked) {
		return nil, turn.leave, made.lack
	} else if !made.began.After(asked) {
		began := time.Now()
		bytes, err := build()
		if errors.Is(err, errLacks) {
			made.lack, made.lacked = err, time.Now()
		}
		if err != nil {
			return nil, turn.leave, err
		}
		if sum := sha256.Sum256(bytes); made.body == nil || made.sum != sum {
			made.body = &body{bytes, sum}
		}
		made.began = began
	}
	return turn.value.body, turn.leave, nil
}
