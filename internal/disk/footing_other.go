//go:build unix && !linux

package disk

import "os"

// FootingOf returns an open directory's footing.
func FootingOf(directory *os.File) (Footing, error) { return footingByDevice(directory) }
