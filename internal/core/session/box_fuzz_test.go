package session

import (
	"bytes"
	"testing"
)

func FuzzHello(f *testing.F) {
	f.Add(plain(&hello{}, []byte("GET /")...))
	f.Add(plain(&hello{}, make([]byte, MaxEarly+1)...))
	f.Add(plain(&hello{Cover: coverVisit}))
	f.Fuzz(func(t *testing.T, message []byte) {
		o, ok := unpack(bytes.Clone(message))
		if ok && (o.Cover != coverNone && (!o.Withheld || o.early != nil) || len(o.early) > MaxEarly || !bytes.Contains(message, o.early)) {
			t.Errorf("it is read as %+v", o)
		}
	})
}
