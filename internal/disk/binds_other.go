//go:build !linux

package disk

// Binds are mounts that only Linux has.
type Binds struct{}

// NoteBinds finds none.
func NoteBinds() *Binds { return nil }

// Displaced finds none.
func (*Binds) Displaced(string) ([]string, error) { return nil, nil }

// MountsIn finds none.
func MountsIn(string) []int { return nil }
