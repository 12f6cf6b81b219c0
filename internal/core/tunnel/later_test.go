package tunnel

import (
	"testing"
	"time"
)

func TestFriendsUseTheFeaturesThatBothHave(t *testing.T) {
	for _, test := range [][3]Features{{^Features(0), knownFeatures, knownFeatures}, {1<<31 | 6, 1<<31 | 3, 1<<31 | 2}} {
		n, a, b := twoRouters(t, 1)
		a.features, b.features = test[0], test[1]
		a.dial(0, b)
		b.dial(0, a)
		n.expect("up", time.Second, bothUp(a, b))
		for kind := 128; kind < 256; kind += 16 {
			a.byID[0].sendHello(a.now(), a.byID[0].way, helloKind(kind), 0, []byte("later"))
			a.byID[0].sendControlFrame(a.now(), byte(kind), []byte("later"))
		}
		exchange(n, a, b)
		if a.info().Features != test[2] || b.info().Features != test[2] || b.friends[0].ups != 1 {
			t.Errorf("%b and %b agree on %b and %b", test[0], test[1], a.info().Features, b.info().Features)
		}
	}
}
