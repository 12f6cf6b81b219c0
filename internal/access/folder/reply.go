package folder

import (
	"errors"
	"maps"
	"net/http"
	"sync"
)

// underFirstLease is how much of a reply the lease covers under which its request was taken. It also bounds each piece that is written.
const underFirstLease = 256 << 10

var errUnleased = errors.New("the second router cannot tell whether the reader's link has been revoked")

// A reply is written by an errand, which may outlast its request. It holds no turn while the visitor reads.
type reply struct {
	errand *errand
	header http.Header
	// mayGoOn is asked before each Write that goes beyond underFirstLease, and may wait.
	mayGoOn func() bool
	size    int64 // of the body so far
	cut     bool  // mayGoOn has refused

	mu sync.Mutex
	to http.ResponseWriter
}

func (r *reply) Header() http.Header { return r.header }

// isWanted runs under the lock.
func (r *reply) isWanted() bool {
	select {
	case <-r.errand.givenUp:
		return false
	default:
		return true
	}
}

func (r *reply) WriteHeader(status int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isWanted() && !r.errand.begun.Swap(true) {
		maps.Copy(r.to.Header(), r.header)
		r.to.WriteHeader(status)
	}
}

func (r *reply) Write(p []byte) (n int, err error) {
	r.WriteHeader(http.StatusOK)
	for len(p)-n > underFirstLease && err == nil {
		var more int
		more, err = r.writePiece(p[n:][:underFirstLease])
		n += more
	}
	if err != nil {
		return n, err
	}
	last, err := r.writePiece(p[n:])
	return n + last, err
}

func (r *reply) writePiece(p []byte) (n int, err error) {
	r.errand.aside(elsewhere, func() {
		if r.size += int64(len(p)); r.cut || r.size > underFirstLease && !r.mayGoOn() {
			r.cut, err = true, errUnleased
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if err = errStalled; r.isWanted() {
			n, err = r.to.Write(p)
		}
	})
	return n, err
}

// inTurn has a request answered by an errand. The visitor of one that gets stuck is told so, or else cut off.
func (h *Handler) inTurn(w http.ResponseWriter, holder bool, mayGoOn func() bool, answer func(http.ResponseWriter, *errand)) {
	e := h.newErrand()
	e.join(queue{".", holder})
	r := &reply{errand: e, header: http.Header{}, to: w, mayGoOn: mayGoOn}
	err := e.attend(func() error {
		answer(r, e)
		if r.WriteHeader(http.StatusOK); r.cut {
			return errUnleased
		}
		return nil
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && e.begun.Load() {
		panic(http.ErrAbortHandler)
	} else if err != nil {
		unavailable(w)
	}
}
