package control

import (
	"io"
	"testing"
	"time"
)

func TestAStreamEndsInGoodOrderThoughItsReaderHasPaused(t *testing.T) {
	near, far := connPair(t)
	defer far.Close()
	written := 0
	for err := error(nil); err == nil; {
		_ = near.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if _, err = near.Write([]byte{1}); err == nil {
			written++
		}
	}
	closed := near.Close()
	if got, err := io.ReadAll(far); closed != nil || err != nil || len(got) != written {
		t.Errorf("%d bytes of %d came, with %v, after %v", len(got), written, err, closed)
	}
}
