package udp

import (
	"net/netip"
	"testing"
)

func TestAnswersComeFromTheAddressThatWasAsked(t *testing.T) {
	friend, wildcard := open(t, newSocket, "127.0.0.1:0"), open(t, newSocket, "[::]:0")
	if !wildcard.Addr().Addr().Is6() {
		t.Skip("this machine has no IPv6")
	}
	asked := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.5"), wildcard.Addr().Port())
	friend.queue(asked, []byte("hello"))
	friend.Flush()
	next(t, wildcard.datagrams)
	for i := range maxUnanswered + 1 {
		wildcard.queue(friend.Addr(), []byte("a run"))
		wildcard.queue(friend.Addr(), []byte("of 2"))
		wildcard.Flush()
		for range 2 {
			if from := next(t, friend.datagrams).From; (from == asked) != (i < maxUnanswered) {
				t.Fatalf("answer %d came from %v", i, from)
			}
		}
	}
}
