package play

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/audit/record"
)

// clock tells Unix time as it was when the run began, whatever has been done
// to the machine's date since. Only a reboot makes it read the date again.
type clock struct {
	BootID string
	Booted record.Time
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every Linux that Go runs on has it
	return time.Duration(now.Nano())
}

func openClock(path string) (clock, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return clock{}, err
	}
	var c clock
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &c) == nil && c.BootID == string(id) {
		return c, nil
	}
	c = clock{string(id), record.Time(time.Now().UnixNano()) - sinceBoot()}
	text, err := json.Marshal(c)
	if err != nil {
		return c, err
	}
	return c, os.WriteFile(path, text, 0o600)
}

func (c clock) now() record.Time { return c.Booted + sinceBoot() }

// skew is how far the machine's date has been moved.
func (c clock) skew() time.Duration { return record.Time(time.Now().UnixNano()) - c.now() }

// sleepUntil reports false if ctx ended first.
func (c clock) sleepUntil(ctx context.Context, at record.Time) bool {
	return sleep(ctx, at-c.now())
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
