package e2e

import (
	"fmt"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestOneSenderLeavesRoomInAnInboxForAnother(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t, "--room", "64kB")
		greedy, other := o.run(o.editor, "link", "add", "submissions", "greedy"), o.run(o.editor, "link", "add", "submissions", "other")
		o.run(o.writer, "send", o.write("first.txt", "one"), other)
		for n := range 64 {
			if _, err := o.writer.Wick(o.ctx, "send", o.write(fmt.Sprint(n, ".txt"), strings.Repeat("x", 4000)), greedy); err != nil {
				break
			}
		}
		if _, breach = o.writer.Wick(o.ctx, "send", o.write("second.txt", "two"), other); breach != nil && !strings.Contains(breach.Error(), "is full") {
			t.Fatal(breach)
		}
	})
	knownbug.Expect(t, "one-sender-shuts-inbox", breach)
}
