package session

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
)

// newCommonRig has a holder that admits only annasLink, and takes the common pass of her secret.
func newCommonRig() *rig {
	r := newRig()
	r.holder.LinkSecret, r.holder.Admits, r.holder.Common = annasLink.Secret, only(annasLink), CommonPass(annasLink.Secret, keylist.Key{})
	r.holder.Openers = openersOf(annasLink)
	return r
}

func frontPage(host string) []byte { return []byte("GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n") }

// arriveUnnamed returns both ends of a stream of which only the hello has arrived.
func (r *rig) arriveUnnamed(t *testing.T, link claim.Link) (near, far *Stream) {
	t.Helper()
	near = r.reader.Dial(link, Service{Port: 80}, frontPage(link.Host()))
	r.step(1)
	if r.loop.Run(); len(r.accepted) != 1 || !r.accepted[0].Unnamed() {
		t.Fatalf("the hello has brought %d streams, or one with a name", len(r.accepted))
	}
	return near, r.accepted[0]
}

func TestAFixedRequestIsAnsweredBeforeItsLinkHasCome(t *testing.T) {
	r := newCommonRig()
	near, far := r.arriveUnnamed(t, annasLink)
	got := make([]byte, 200)
	if n, _ := far.Read(got); !bytes.Equal(got[:n], frontPage(far.Link().Host())) || r.holder.admits(far.Link(), far.Service()) {
		t.Errorf("the request is %q, or its link admits", got[:n])
	}
	_, _ = far.Write([]byte("page"))
	r.step(2)
	if n, _ := near.Read(got); string(got[:n]) != "page" {
		t.Errorf("after one trip the reader has %q", got[:n])
	}
	if r.step(2); far.Unnamed() || far.Link() != annasLink {
		t.Error("the holder has not learnt the link")
	}
}

func TestNoHelloHasALinkInAnySpelling(t *testing.T) {
	link := claim.BlockKey{3}.MainLink(claim.Network{})
	link.Block = claim.Address{}
	host, other := link.Host(), claim.BlockKey{4}.MainLink(claim.Network{}).Host()
	escaped := strings.ReplaceAll(host, host[30:31], fmt.Sprintf("%%25%x", host[30]))
	for text, wantEarly := range map[string]bool{
		host: true, link.ShortHost(): true, host + ":8080 " + link.ShortHost(): true,
		strings.ToUpper(host): false, strings.TrimSuffix(host, claim.Suffix): false, escaped: false, other: false, "%" + host[1:]: false,
		hex.EncodeToString([]byte(host)): false, base64.StdEncoding.EncodeToString([]byte("//" + host)): false,
	} {
		r := newRig()
		r.holder.LinkSecret, r.holder.Common = link.Secret, CommonPass(link.Secret, keylist.Key{})
		r.holder.Openers = openersOf(link)
		r.reader.Dial(link, Service{Port: 80}, frontPage(text))
		r.step(10)
		found := r.seize(r.hellos[0])
		if bytes.Contains(found, []byte("GET /")) != wantEarly || len(r.accepted) != 1 {
			t.Errorf("%q went the other way, and arrived %d times", text, len(r.accepted))
		}
		for _, secret := range [][]byte{link.Pass[:], link.Secret[:], []byte(host[22:45]), []byte(host[48:59]), []byte(link.ShortHost()[22:45])} {
			if bytes.Contains(found, secret) {
				t.Errorf("with %q, the hello shows %q", text, secret)
			}
		}
	}
}

func TestAnyDoubtOfTheCommonPassCostsOneTrip(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a link is stopped": func(r *rig) { r.holder.Common = CommonPass(annasLink.Secret, keylist.Key{1}) },
		"it takes none":     func(r *rig) { r.holder.Common = claim.Pass{} },
		"it has no openers": func(r *rig) { r.holder.Openers = nil },
		"the port needs it": func(r *rig) { r.server.ServesUnnamed = func(claim.Address, Service) bool { return false } },
		"it is not fresh":   func(r *rig) { r.reader.Clock = &clock{now: new(r.clock - 100), started: someTime} },
	} {
		r := newCommonRig()
		change(r)
		r.reader.Dial(annasLink, Service{Port: 80}, frontPage(annasLink.Host()))
		if r.step(2); r.server.Len() > 0 {
			t.Errorf("%s: the hello has started a stream", name)
		}
		r.step(3)
		got := make([]byte, 200)
		if n, _ := r.accepted[0].Read(got); !bytes.Equal(got[:n], frontPage(annasLink.Host())) || r.accepted[0].Link() != annasLink {
			t.Errorf("%s: the request is %q", name, got[:n])
		}
	}
}

func TestAnInvitationCannotWorkOutTheCommonPass(t *testing.T) {
	r := newCommonRig()
	invitation := claim.Link{Secret: annasLink.Secret.Gate(), Pass: claim.Pass{9}}
	r.reader.Dial(invitation, Service{Port: 80}, frontPage("a"))
	if r.step(2); len(r.server.questions) != 1 {
		t.Error("its gate is not taken for the block's")
	}
	if r.step(5 * second); len(r.accepted) > 0 {
		t.Error("it was served")
	}
}

func TestAnUnnamedVisitorGetsNothingOnceLinksHaveChanged(t *testing.T) {
	for _, link := range []claim.Link{annasLink, borisLink} {
		r := newCommonRig()
		near, far := r.arriveUnnamed(t, link)
		r.holder.Common = CommonPass(link.Secret, keylist.Key{1})
		r.server.Review(claim.Address{}, r.holder.Admits)
		_, _ = far.Write([]byte("page"))
		got := make([]byte, 200)
		if n, _ := far.Read(got); n > 0 {
			t.Error("the program has read a request that may be a stopped link's")
		}
		r.step(10)
		asked, _ := far.Read(got)
		n, err := near.Read(got)
		if good := link == annasLink; (n > 0) != good || (asked > 0) != good || errors.Is(err, ErrGone) == good {
			t.Errorf("with a good link (%v), %d bytes were asked, and %d came: %v", good, asked, n, err)
		}
	}
}

func TestAnUnnamedVisitorIsHeardNoFurther(t *testing.T) {
	r := newCommonRig()
	near, far := r.arriveUnnamed(t, annasLink)
	near.dialer.opening.owesName = false
	_, _ = near.Write([]byte("POST /"))
	r.step(10)
	got := make([]byte, 200)
	if n, _ := far.Read(got); bytes.Contains(got[:n], []byte("POST")) || near.Err() == nil {
		t.Errorf("the holder has read %q, and the stream's error is %v", got[:n], near.Err())
	}
}

func TestAVisitorThatKeepsItsNameBackIsLetGo(t *testing.T) {
	r := newCommonRig()
	_, far := r.arriveUnnamed(t, borisLink)
	r.blocked = func(*path) bool { return true }
	r.server.Review(claim.Address{}, r.holder.Admits)
	if r.step(31 * second); far.Err() == nil {
		t.Error("it still has its place")
	}
}

func TestAnUnnamedStreamOutlastsALostReply(t *testing.T) {
	r := newCommonRig()
	near, far := r.arriveUnnamed(t, annasLink)
	_, _ = far.Write([]byte("page"))
	r.breakPaths()
	r.step(5 * second)
	got := make([]byte, 200)
	if n, _ := near.Read(got); string(got[:n]) != "page" || len(r.accepted) != 1 || far.Link() != annasLink {
		t.Errorf("the reader has %q from %d streams", got[:n], len(r.accepted))
	}
}

func TestARecordingOfAFixedRequestTakesNoPlace(t *testing.T) {
	for _, visit := range []Opening{{Fixed: true}, {User: "a", Continues: true}} {
		r := newRig()
		r.request(t, "GET /", visit)
		r.hellos = nil
		if !r.request(t, "GET /", visit) {
			t.Fatal("the request has waited")
		}
		r.step(5 * second)
		r.accepted[0].Close()
		before := r.server.Len()
		r.clock += 100
		r.server.served = recent{}
		if r.serve(r.hellos[0]); r.server.Len() > before {
			t.Errorf("with %+v, the recording has started a stream", visit)
		}
	}
}

func (r *rig) connect(link claim.Link) *Stream {
	return r.reader.Open(link, Service{Port: 80}, nil, Opening{Awaited: true})
}

func TestAProgramThatWaitsIsConnectedAfterOneTrip(t *testing.T) {
	r := newCommonRig()
	near := r.connect(annasLink)
	if r.step(3); !near.Established() || len(r.accepted) > 0 {
		t.Fatalf("after one trip the reader is connected (%v), and the holder has taken %d streams with no link", near.Established(), len(r.accepted))
	}
	_, _ = near.Write([]byte("POST /"))
	r.step(3)
	got := make([]byte, 200)
	if n, _ := r.accepted[0].Read(got); string(got[:n]) != "POST /" || r.accepted[0].Link() != annasLink {
		t.Errorf("the holder has read %q, or has another link", got[:n])
	}
}

func TestAWaitingProgramsHelloHasNoLink(t *testing.T) {
	r, link := newRig(), claim.BlockKey{3}.MainLink(claim.Network{})
	link.Block = claim.Address{}
	r.holder.LinkSecret, r.holder.Common = link.Secret, CommonPass(link.Secret, keylist.Key{})
	r.connect(link)
	r.step(10)
	if found := r.seize(r.hellos[0]); bytes.Contains(found, link.Secret[:]) || bytes.Contains(found, link.Pass[:]) || !bytes.Contains(found, r.holder.Common[:]) {
		t.Error("the hello shows the link, or lacks the common pass")
	}
}

func TestAWaitingProgramsBadLinkReachesNoProgram(t *testing.T) {
	r, asked := newCommonRig(), newCommonRig()
	asked.reader.Dial(borisLink, Service{Port: 80}, nil)
	asked.step(20 * second)
	near := r.connect(borisLink)
	_, _ = near.Write([]byte("POST /"))
	if r.step(20 * second); near.Established() || near.Err() != nil || r.server.Len()+len(r.accepted) > 0 || len(r.hellos) > len(asked.hellos)+1 {
		t.Errorf("after %d hellos the holder has %d streams, and the error is %v", len(r.hellos), r.server.Len()+len(r.accepted), near.Err())
	}
}

func TestAWaitingProgramGoesOnToAHolderThatKnowsItsLink(t *testing.T) {
	r := newCommonRig()
	r.picked = func(pick byte) { r.holder.Admits = func(claim.Link) bool { return pick%2 == 1 } }
	near := r.connect(annasLink)
	near.Prefer(0)
	r.step(3)
	_, _ = near.Write([]byte("POST /"))
	if r.step(5 * second); len(r.accepted) != 1 {
		t.Fatalf("%d streams were taken: %v", len(r.accepted), near.Err())
	}
	got := make([]byte, 200)
	if n, _ := r.accepted[0].Read(got); string(got[:n]) != "POST /" {
		t.Errorf("the holder has read %q", got[:n])
	}
}

func TestARecordingOfAWaitingProgramsHelloTakesNoPlace(t *testing.T) {
	r := newCommonRig()
	near := r.connect(annasLink)
	r.step(5)
	near.Abort()
	r.step(5 * second)
	r.accepted[0].Close()
	r.step(second)
	r.clock += 100
	if r.serve(r.hellos[0]); r.server.Len() > 0 {
		t.Error("the recording has started a stream")
	}
}
