package holders

import (
	"bytes"
	"errors"
	"testing"
)

func TestAHolderOfALaterReleaseIsUnderstood(t *testing.T) {
	later := func(known string) *bytes.Reader {
		return bytes.NewReader(appendFrame(nil, []byte(`{"features":4294967295,"later":{"a":[1]},`+known+`}`)))
	}
	var g greeting
	var w welcome
	var m message
	err := errors.Join(receive(later(`"period":7`), maxGreeting, &g), receive(later(`"period":8`), maxGreeting, &w), m.read(later(`"ping":9`)))
	if all := ^features(0); err != nil || g.Features != all || g.Period != 7 || w.Features != all || w.Period != 8 || m.Ping != 9 {
		t.Errorf("%+v, %+v, %+v: %v", g, w, m, err)
	}
}
