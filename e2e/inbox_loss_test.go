package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// The second router throws the delivery away, or loses its disk, before the first is back.
func TestADeliveryOutlastsTheSecondRouterThatTookIt(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("manuscript.txt", "a manuscript"), o.link)
		o.second.Kill()
		o.check(os.RemoveAll(o.kept))
		o.check(o.editor.Start(o.ctx))
		time.Sleep(5 * time.Minute)
		var breach error
		if _, err := os.Stat(filepath.Join(o.folder, "manuscript.txt")); err != nil {
			breach = errors.New("the file was called delivered, and the inbox does not have it")
		}
		knownbug.Expect(t, "second-router-can-drop-deliveries", breach)
	})
}
