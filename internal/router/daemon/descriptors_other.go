//go:build !unix

package daemon

// descriptorsAreScarce is never true where a process has no such limit.
func descriptorsAreScarce() bool { return false }
