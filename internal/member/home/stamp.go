package home

import (
	"fmt"
	"os"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// stampFile has what the file system said of state.json when it was last written. No copy of a file keeps that.
// A snapshot of the whole file system does, so nothing may count on a copy being noticed.
//
// While the state is being written, it has its own file number instead. So no kill or loss of power leaves a stamp that differs.
const stampFile = "state.stamp"

// A stampVerdict is what the stamp says of the state.
type stampVerdict int

const (
	stampSilent stampVerdict = iota // there is none, or a write was cut off
	stampFits
	stampDiffers
)

func (d *Dir) statOf(name string) (stamp disk.Stamp, ok bool) {
	file, err := disk.Open(d.Path(name))
	if err != nil {
		return stamp, false
	}
	defer file.Close()
	stamp, _ = disk.StampOf(file) // a failure gives the same each time
	return stamp, true
}

func (d *Dir) stateStamp() string {
	if stamp, ok := d.statOf(store.StateFile); ok {
		return fmt.Sprintln(stamp.Changed)
	}
	return ""
}

func (d *Dir) writingStamp() string {
	stamp, _ := d.statOf(stampFile)
	return fmt.Sprintln("writing", stamp.File)
}

func (d *Dir) readStamp() (string, stampVerdict) {
	data, err := disk.ReadFile(d.Path(stampFile))
	switch text := string(data); {
	case text == d.stateStamp():
		return text, stampFits
	case err != nil || text == "" || text == d.writingStamp():
		return text, stampSilent
	default:
		return text, stampDiffers
	}
}

// writeStamp frees no room, which a full disk would not give back. A stamp that cannot be written over is emptied, and so says nothing.
func (d *Dir) writeStamp(text string, durable bool) {
	file, err := os.OpenFile(d.Path(stampFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err = file.WriteString(text); err != nil {
		text = ""
	}
	if file.Truncate(int64(len(text))) == nil && durable {
		_ = file.Sync()
	}
}

func (d *Dir) stampState() { d.writeStamp(d.stateStamp(), false) }

// stamping writes the state. A stamp that differs stays until the state says so itself.
func (d *Dir) stamping(write func() error) error {
	_, verdict := d.readStamp()
	suspended := verdict != stampDiffers && d.stamped()
	if suspended {
		d.writeStamp(d.writingStamp(), true)
	}
	err := write()
	if err == nil {
		d.remember()
	}
	if err == nil || suspended {
		d.stampState()
	}
	return err
}

// stamped reports whether a release that stamps has written a state here.
func (d *Dir) stamped() bool {
	_, err := os.Lstat(d.Path(stampFile))
	return err == nil
}
