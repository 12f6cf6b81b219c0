package message

import (
	"io"
	"time"
)

// An Input is a stream for whose next bytes one can wait a while, without touching the deadlines of its connection.
type Input struct {
	io.Reader
	coming  chan struct{} // nil unless a read is under way, or has left something
	arrived []byte
	err     error
}

// Arrives reports whether Read has bytes or an error to give within a wait.
func (in *Input) Arrives(wait time.Duration) bool {
	if in.coming == nil {
		done := make(chan struct{})
		in.coming = done
		go func() {
			defer close(done)
			buffer := make([]byte, 1<<10)
			n, err := in.Reader.Read(buffer)
			in.arrived, in.err = buffer[:n], err
		}()
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-in.coming:
		return true
	case <-timer.C:
		return false
	}
}

func (in *Input) Read(p []byte) (int, error) {
	if in.coming == nil {
		return in.Reader.Read(p)
	}
	<-in.coming
	n := copy(p, in.arrived)
	in.arrived = in.arrived[n:]
	if len(in.arrived) > 0 {
		return n, nil
	}
	in.coming, in.arrived = nil, nil
	return n, in.err
}
