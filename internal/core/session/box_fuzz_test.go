package session

import (
	"bytes"
	"testing"
)

func FuzzHello(f *testing.F) {
	f.Add(plain(&hello{}, []byte("GET /")...))
	f.Add(plain(&hello{}, make([]byte, MaxEarly+visitOverhead+1)...))
	f.Add(plain(&hello{Day: 1}))
	holder := &newRig().holder
	f.Fuzz(func(t *testing.T, message []byte) {
		o, ok := holder.unpack(bytes.Clone(message))
		if ok && (o.Day != 0 || len(o.early) > MaxEarly+visitOverhead || !bytes.Contains(message, o.early)) {
			t.Errorf("it is read as %+v", o)
		}
	})
}
