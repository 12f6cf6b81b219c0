package control

import "errors"

// ErrUntold is how a command ends if what it has taken back could still be undone by an old disk.
var ErrUntold = errors.New("that holds on this router, but no friend has stored this change yet")

// AllUntold counts all that the member has taken back, and that the mesh has yet to save.
func (s Status) AllUntold() int {
	n := s.Untold
	for i := range s.Blocks {
		n += s.Blocks[i].Untold
	}
	return n
}
