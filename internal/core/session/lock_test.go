package session

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"testing"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/keylist"
)

func quickOpener(link claim.Link) keylist.Opener { return sha256.Sum256(link.Pass[:]) }

func openersOf(links ...claim.Link) (all []keylist.Opener) {
	for _, link := range links {
		all = append(all, quickOpener(link))
	}
	return all
}

func TestAnAnswerBeforeTheLinkIsReadOnlyWithAGoodOne(t *testing.T) {
	for _, link := range []claim.Link{annasLink, borisLink} {
		r := newCommonRig()
		near, far := r.arriveUnnamed(t, link)
		_, _ = far.Write([]byte("page"))
		far.Close()
		r.step(2)
		got := make([]byte, 200)
		n, _ := near.Read(got)
		_, err := near.Read(got[n:])
		if link == annasLink && (string(got[:n]) != "page" || !errors.Is(err, io.EOF)) || link == borisLink && (n > 0 || !errors.Is(err, ErrGone)) {
			t.Errorf("with the pass %d, the reader has %q: %v", link.Pass[0], got[:n], err)
		}
	}
}

// greetByCommonPass is a reader that follows no rule. It returns all that it can decrypt with the keys of the handshake, and the lengths on the flow.
func (r *rig) greetByCommonPass(spare byte, answer []byte) (read []byte, lengths []int) {
	request := frontPage("a")
	h := hello{ID: streamID{2}, Attempt: 1, Service: Service{Port: 80}, Gate: annasLink.Secret.Gate(), Withheld: true, Stamp: r.clock, Spare: fixed.Spare{spare}}
	text := append(fixed.Append(fixed.Append(nil, &h), &content{name{Pass: r.holder.Common}, uint16(len(request))}), request...)
	c, sealed, _ := channel.Begin(r.reader.Source, &current, 0, append(text, make([]byte, coverOverhead)...))
	end, near := r.flows.Pipe()
	r.server.Serve(end, sealed, &r.holder, claim.Address{}, func(*Note, bool) {})
	r.loop.Run()
	for _, far := range r.accepted {
		far.EndMessage(uint64(len(answer)))
		_, _ = far.Write(answer)
	}
	r.loop.Run()
	for record, ok := near.ReadRecord(); ok; record, ok = near.ReadRecord() {
		lengths = append(lengths, len(record))
		in, out := r.flows.Pipe()
		in.WriteRecord(record)
		c.End = out
		plain, _ := c.Next()
		read = append(read, plain...)
		r.loop.Run()
	}
	return read, lengths
}

func TestTheKeysOfTheHandshakeOpenNoAnswerBeforeTheLink(t *testing.T) {
	r := newCommonRig()
	read, _ := r.greetByCommonPass(opensLocks, []byte("the page"))
	if len(r.accepted) != 1 || len(read) < 4<<10 || bytes.Contains(read, []byte("the page")) {
		t.Errorf("of %d answers, %d bytes were read, which lack the lock or have the page", len(r.accepted), len(read))
	}
}

func TestAReaderThatOpensNoLockIsAskedForItsLink(t *testing.T) {
	r := newCommonRig()
	if r.greetByCommonPass(0, nil); len(r.accepted) > 0 || len(r.server.questions) != 1 {
		t.Errorf("it has brought %d streams and %d questions", len(r.accepted), len(r.server.questions))
	}
}

func TestALockTakesThePlaceOfFillerHoweverManyLinksItHas(t *testing.T) {
	const page = 50 << 10
	for _, links := range []int{1, 256} {
		r := newCommonRig()
		for len(r.holder.Openers) < links {
			r.holder.Openers = append(r.holder.Openers, keylist.Opener{byte(len(r.holder.Openers))})
		}
		_, lengths := r.greetByCommonPass(opensLocks, make([]byte, page))
		total := 0
		for _, n := range lengths[1:] { // after the reply
			if n > 100 { // no ack
				total += n + 2
			}
		}
		if lengths[1] != lengths[3] || lengths[2] != lengths[3] || total != int(FilledSize(page)) {
			t.Errorf("with %d links, the records have %v bytes, and %d in all", links, lengths, total)
		}
	}
}
