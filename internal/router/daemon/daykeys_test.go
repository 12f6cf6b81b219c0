package daemon

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/daykey"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
)

type slowToLoad struct{ directory.Store }

func (s slowToLoad) Load(network claim.Network) directory.Index {
	time.Sleep(90 * time.Second)
	return s.Store.Load(network)
}

func TestASlowStartErasesNoDayKey(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, _ := pair(t, Options{})
		owner.hold(0)
		owner.stop()
		lastSeed := func() []byte {
			content, err := readDayKeys(owner.dir)
			check(t, err)
			content = bytes.TrimRight(content, "\x00")
			return content[max(len(content)-32, 0):]
		}
		before := lastSeed()
		restarted := start(t, owner.dir, Options{Configure: func(c *node.Config) { c.Store = slowToLoad{c.Store} }})
		time.Sleep(2 * time.Minute)
		restarted.stop()
		if after := lastSeed(); len(before) != 32 || !bytes.Equal(after, before) {
			t.Errorf("the last day's seed was %x, and is %x", before, after)
		}
	})
}

func TestDamagedDayKeysStopNoRouterButNewerOnesDo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, _ := pair(t, Options{})
		owner.hold(0)
		owner.stop()
		content, err := readDayKeys(owner.dir)
		check(t, err)
		const other = "wick day keys\n\x00\x02"
		copy(content, other)
		check(t, os.WriteFile(owner.dir.Path(dayKeysFile), content, 0o600))
		start(t, owner.dir, Options{}).stop()

		check(t, os.WriteFile(owner.dir.Path(dayKeysFile), []byte(strings.Repeat(other, 2)), 0o600))
		if _, err := readDayKeys(owner.dir); !errors.Is(err, daykey.ErrVersion) {
			t.Errorf("a later release's keys gave %v", err)
		}
	})
}
