package daemon

import (
	"io"
	"testing"
)

func TestAReceiptSaysWhetherASilentSiteTookTheUpload(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0)
		listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
		check(t, err)
		for _, reads := range []bool{true, false} {
			near, receipt, err := clientOf(t, reader.dir).OpenWithReceipt(t.Context(), host, 7)
			check(t, err)
			far, err := listener.Accept()
			check(t, err)
			check(t, far.CloseWrite())
			_, err = io.ReadAll(near)
			check(t, err)
			_, err = io.WriteString(near, "upload")
			check(t, err)
			check(t, near.CloseWrite())
			if reads {
				_, err = io.ReadAll(far)
				check(t, err)
				check(t, far.Close())
			} else {
				_, err = far.Read(make([]byte, 1))
				check(t, err)
				far.Abort()
			}
			if err := receipt(); (err == nil) != reads {
				t.Errorf("the site read all: %v, and the receipt is %v", reads, err)
			}
			near.Abort()
		}
	})
}
