package inbox

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/harness/inboxtest"
	"lanternwick.org/wick/internal/harness/long"
)

// sweepFaults has a disk fail before each of a delivery's steps, and after the last. The owner empties the
// inbox at every turn, and a sender who was not told "delivered" tries again after the restart.
func sweepFaults(t *testing.T, planted inboxtest.Fault, spooled bool) error {
	var record inboxtest.Record
	for seed := range uint64(4) {
		for step, failed := 1, true; failed; step++ {
			f, _ := newFolder(t)
			second := t.TempDir()
			start := func() (*inboxtest.Disk, *Handler) {
				on := inboxtest.NewDisk(seed<<8 + uint64(step))
				on.Planted = planted
				if spooled {
					return on, spoolHandler(NewSpool(on, second))
				}
				return on, &Handler{NewFolder(on, f.counted, f.memory), terms}
			}
			on, h := start()
			[]func(int){on.CutPowerAt, on.FillAt}[seed%2](step)
			p := parcel{"a.txt", fmt.Sprintf("seed %d, step %d", seed, step)}
			err := p.send(h)
			failed = on.Failed()
			on.CutPower()
			check(t, record.Empty(f.counted))
			if err != nil {
				_, h = start()
				check(t, p.send(h))
			}
			record.Sent(p.text, []byte(p.text), inboxtest.Delivered)
			_, err = new(Collector).Collect(t.Context(), dialTo(NewSpool(Machine, second).ForCollector()), NewFolder(inboxtest.NewDisk(0), f.counted, f.memory), terms, false)
			check(t, errors.Join(err, record.Empty(f.counted)))
		}
	}
	return record.Check()
}

func TestADeliveryIsStoredOnceWhereverTheDiskFails(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		check(t, errors.Join(sweepFaults(t, "", false), sweepFaults(t, "", true)))
	})
}

func TestTheRecordShowsPlantedFaults(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		expect(t, "a folder that skips syncs", sweepFaults(t, inboxtest.SkipsSyncs, false), inboxtest.ErrLost)
		expect(t, "a spool that skips syncs", sweepFaults(t, inboxtest.SkipsSyncs, true), inboxtest.ErrLost)
		expect(t, "a folder that drops receipts", sweepFaults(t, inboxtest.DropsReceipts, false), inboxtest.ErrRepeated)

		var record inboxtest.Record
		f, h := newFolder(t)
		record.Sent("a.txt", []byte("the whole"), inboxtest.Unknown)
		check(t, errors.Join(parcel{"a.txt", "the wh"}.send(h), record.Empty(f.counted)))
		expect(t, "half a file", record.Check(), inboxtest.ErrUnsent)
	})
}
