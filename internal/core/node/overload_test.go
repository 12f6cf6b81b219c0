package node_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestVisitorsThatALegCannotCarryAreRefusedInTimeAndUnread(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 20, 1).Start()
	owner := m.Routers[0]
	block := owner.Claim(2)
	m.Routers[10].Fetch(block, 50).From(owner, promised)
	owner.Requests, m.Routers[owner.Busiest()].ByteTime = 0, 8*time.Microsecond // 150 pages a minute
	var crowd []*nodemesh.Fetch
	for i := range 400 {
		crowd = append(crowd, m.Routers[6+i%8].Fetch(block, 50))
		m.Run(100 * time.Millisecond)
	}
	m.Run(90 * time.Second)
	served := 0
	for i, f := range crowd {
		if errors.Is(f.Err, io.EOF) {
			served++
		} else if !errors.Is(f.Err, session.ErrOverloaded) || f.Took > promised {
			t.Fatalf("page %d has %d bytes and %v, after %v", i, f.Body.Len(), f.Err, f.Took)
		}
	}
	if served != owner.Requests || served < 120 {
		t.Errorf("the site has read %d requests, and %d were served", owner.Requests, served)
	}
}

func TestNobodyDrawsADoorOnAThinLineWhileThereAreOthers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for thin, wanted := range map[int]int{3: 0, 16: 8} {
		m := nodemesh.New(t, 16, 1)
		for _, r := range m.Routers[:thin] {
			r.ByteTime = 4 * time.Microsecond // 2 Mbit/s, which no router has been told
			r.Adjust = func(c *node.Config) { c.UplinkKbit = 0 }
		}
		m.Start().Run(10 * time.Second)
		open := 0
		for _, r := range m.Routers[:thin] {
			if r.Node.Door().Open() {
				open++
			}
		}
		if open < wanted || wanted == 0 && open > 0 {
			t.Errorf("%d of %d routers on thin lines have doors", open, thin)
		}
		m.Routers[8].Fetch(m.Routers[0].Claim(2), 50).From(m.Routers[0], promised)
	}
}

func TestAReaderLeavesAnEntryThatHasFoundItsLineThin(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, byteTime := range []time.Duration{nodemesh.ByteTime, 4 * time.Microsecond} {
		m := nodemesh.New(t, 16, 1).Start()
		hasAStandby := func(r *nodemesh.Router) bool { return r.Number > 0 && len(r.Node.Entries()) == 3 }
		reader, block := m.Routers[slices.IndexFunc(m.Routers, hasAStandby)], m.Routers[0].Claim(2)
		door := reader.Node.Entries()[0]
		entry := m.DoorOwner(door)
		entry.Kill()
		entry.ByteTime, entry.Adjust = byteTime, func(c *node.Config) { c.UplinkKbit = 0 }
		entry.Start()
		m.Run(time.Minute)
		reader.Fetch(block, 50).From(m.Routers[0], promised)
		if kept := reader.Node.Entries()[0] == door; kept != (byteTime == nodemesh.ByteTime) {
			t.Errorf("at %v for each byte, the entry is kept: %v", byteTime, kept)
		}
	}
}
