package node_test

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAConnectionWithAWrongPassEndsInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 12, 1)
	block := m.Start().Routers[0].Hold(linked(m.Holding(m.Secret(), 1, 2), []byte{1}))
	m.Run(time.Minute)
	for _, r := range m.Routers[5:9] {
		f := r.Read(r.Node.Open(m.Loop.Now(), numberedLink(block, 99), nodemesh.Web, nil, session.Opening{Awaited: true}), 1)
		m.Must("it is connected", 5*time.Second, f.Stream.Established)
		if m.Must("it ends", promised, f.Done); !errors.Is(f.Err, session.ErrUnreachable) {
			t.Errorf("it ends with %v", f.Err)
		}
	}
}
