package daemon

import (
	"bytes"
	"os"
)

// silenceFile has the node's note of friends who are off. Losing it only makes a start slower, so it is never synced.
const silenceFile = "silence"

// bootName differs after each boot of a Linux machine, and is empty elsewhere. A machine with no clock of its own
// takes up the time at which it was shut down, so any absence would seem short to it.
func bootName() []byte {
	name, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return name
}

// readSilence returns the note, if it is of this boot.
func readSilence(path string) []byte {
	content, _ := os.ReadFile(path)
	if note, ok := bytes.CutPrefix(content, bootName()); ok {
		return note
	}
	return nil
}

// writeSilence writes in place, since some file systems sync a file that is replaced. It never fails: a note that is not renewed expires.
func writeSilence(path string, note []byte) error {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		written, _ := file.Write(append(bootName(), note...))
		_ = file.Truncate(int64(written))
		_ = file.Close()
	}
	return nil
}
