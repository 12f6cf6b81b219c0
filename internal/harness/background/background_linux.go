package background

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// niceness gives a thread a thirtieth of an ordinary one's weight.
const niceness = 15

// Each thread has a priority of its own, which those that it starts inherit.
func init() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			if now, err := nicenessOf(id); err == nil && now < niceness {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness) // the thread may have ended
			}
		}
	}
}

func nicenessOf(thread int) (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	return 20 - priority, err
}
