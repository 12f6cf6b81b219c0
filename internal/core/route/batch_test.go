package route

import (
	"testing"
	"time"
)

func TestAForgeryNeitherHidesInABatchNorSpoilsIt(t *testing.T) {
	const blocks = 10
	for forged := range blocks + 1 { // in the last round, none is
		m, liar := withLiar(t, 1, Signatures{})
		var messages []Message
		for i := range blocks {
			o := signedOrigin(byte(i), 1, 1)
			if i == forged {
				o.Beacon[3]++
			}
			messages = append(messages, advertisement(i, o, 1))
		}
		if err := liar.inject(messages...); err != nil {
			t.Fatal(err)
		}
		m.run(time.Second)
		for i, message := range messages {
			if _, known := m.routers[0].table.Claim(message.Name.Address); known == (i == forged) {
				t.Errorf("with record %d forged, record %d known: %v", forged, i, known)
			}
		}
	}
}
