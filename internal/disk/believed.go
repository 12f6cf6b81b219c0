package disk

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"time"
)

const (
	longestStep = 24 * 60 * 60 // in seconds
	leapWait    = 30 * longestStep
)

// BelievedTime returns the time by which kept files may be called old, and notes the clock's in a file.
// It is to be called whenever such a file is dated, and before any is erased. A clock that leaps ahead may be wrong, or may have been,
// so only a day of a leap counts at once, and the rest 30 days later.
// dates gives those of the files. It is called only if there is no note, as after an upgrade.
func BelievedTime(folder, name string, dates func() []time.Time) time.Time {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return time.Time{}
	}
	defer root.Close()
	now := time.Now().Unix()
	note := struct{ Last, Believed, Leap int64 }{now, now, 0}
	file, err := OpenIn(root, name, os.O_RDWR|os.O_CREATE)
	if Full(err) {
		return time.Unix(now, 0) // it has never had one
	} else if err != nil {
		return time.Time{}
	}
	defer file.Close()
	if binary.Read(file, binary.BigEndian, &note) != nil { // a new file is empty
		if all := dates(); len(all) > 0 && now-slices.MinFunc(all, time.Time.Compare).Unix() > leapWait {
			note.Last = slices.MaxFunc(all, time.Time.Compare).Unix() // so that nothing goes on this clock's word alone
			note.Believed = note.Last
		}
	}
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
