package disk

import (
	"bytes"
	"encoding/binary"
	"os"
	"time"
)

const (
	longestStep = 24 * 60 * 60 // in seconds
	leapWait    = 30 * longestStep
)

// BelievedTime returns the time by which kept files may be called old, and notes the clock's in a file.
// It is to be called whenever such a file is dated, and before any is erased. A clock that leaps ahead may be wrong, or may have been,
// so only a day of a leap counts at once, and the rest 30 days later.
func BelievedTime(root *os.Root, name string) time.Time {
	now := time.Now().Unix()
	note := struct{ Last, Believed, Leap int64 }{now, now, 0}
	file, err := OpenIn(root, name, os.O_RDWR|os.O_CREATE)
	if Full(err) {
		return time.Unix(now, 0) // it has never had one
	} else if err != nil {
		return time.Time{}
	}
	defer file.Close()
	_ = binary.Read(file, binary.BigEndian, &note) // a new file is empty
	step := now - note.Last
	if note.Leap != 0 && now-note.Leap >= leapWait {
		note.Believed, note.Leap = max(note.Believed, min(note.Leap+leapWait, note.Last)), 0
	}
	note.Last, note.Believed = now, min(now, note.Believed+min(max(step, 0), longestStep))
	if note.Believed == now {
		note.Leap = 0
	} else if note.Leap == 0 || note.Leap > now {
		note.Leap = now
	}
	var text bytes.Buffer
	_ = binary.Write(&text, binary.BigEndian, note)
	if _, err := file.WriteAt(text.Bytes(), 0); err == nil && step < 0 { // in place, which a full disk allows
		_ = file.Sync()
	}
	return time.Unix(note.Believed, 0)
}
