package session

import (
	"testing"

	"lanternwick.org/wick/internal/core/channel"
)

func TestALaterPageIsNotLinkedToAnEmbeddedRequest(t *testing.T) {
	r := newRig()
	r.request(t, "GET /embedded", Opening{User: "a", Apart: true})
	if r.request(t, "Cookie: s=1", Opening{User: "a", Continues: true}) {
		t.Error("it came under that request's visit key")
	}
}

// No witness corrects this reader's clock.
func TestHellosDoNotShowASiteHowWrongItsReadersClockIs(t *testing.T) {
	const wrongBy = 3 * 60 * 60
	r := newRig()
	r.reader.Clock = &clock{now: new(r.clock + wrongBy)}
	r.request(t, "GET /essay", Opening{})
	_, outer, _ := channel.Answer(nil, nil, r.holder.Key, r.hellos[0])
	o, _ := unpack(outer)
	if ahead := o.Stamp - r.clock; ahead > wrongBy/2 {
		t.Errorf("the site sees a clock that is %d s ahead", ahead)
	}
}
