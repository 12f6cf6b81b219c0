//go:build !linux

package folder

// A fileWatch is not needed here, since every scan is whole.
type fileWatch struct{}

func newFileWatch(string) *fileWatch    { return nil }
func (*fileWatch) cover(string, func()) {}
func (*fileWatch) suspects() []string   { return nil }
func (*fileWatch) close()               {}
