package holders

import (
	"testing"
	"time"
)

func TestARestartDoubtsNoEditThatWasMadeWhileALoneRouterRan(t *testing.T) {
	for _, read := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			for _, name := range laterFiles {
				first.write(name, name)
			}
			for _, text := range []string{"one", "away this week"} {
				first.put(text)
				must(0, first.files.Scan(t.Context()))
			}
			first.onDisk()
			first.put("one")
			for _, name := range laterFiles {
				first.remove(name)
			}
			if read {
				first.get("/a.txt")
			} else {
				time.Sleep(time.Minute)
			}
			first.onDisk()
			first.stop()
			first.start()
			if first.isSetBack() || first.shows("a.txt") != "one" {
				t.Errorf("read %v: it shows %q", read, first.shows("a.txt"))
			}
		})
	}
}
