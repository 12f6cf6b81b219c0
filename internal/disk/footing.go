package disk

// A Footing tells a directory from another that has had its path, as the one under a mount point has.
type Footing struct {
	File  uint64
	Born  int64 // Unix nanoseconds, or 0 if the system does not say
	Mount bool  // a file system is mounted here
}
