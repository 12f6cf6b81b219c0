package disk

import "os"

// FootingOf returns an open directory's footing. A missing disk leaves no folder behind here.
func FootingOf(directory *os.File) (Footing, error) {
	stamp, err := StampOf(directory)
	return Footing{File: stamp.File}, err
}
