package sealed

import "slices"

// The kinds of message between friends.
const (
	askKind     = iota + 1 // for the pages that the friend keeps
	keepKind               // a page for the friend to keep
	keptKind               // one of those that were asked for, the oldest first
	allKind                // ends them
	knownKind              // in their place, if the asker has named the newest
	storedKind             // the page with this nonce is on the friend's disk
	refusedKind            // it is not
	custodyKind            // comes before the answer to an Ask
)

// An Ask opens each sequence of a tunnel. No page is sent or kept before it.
type Ask struct {
	Label  Label
	Former Label // from before a renewal, or zero
	Newest Nonce // of the last page that the asker has sent or fetched
}

func (a Ask) message() []byte {
	return slices.Concat([]byte{askKind}, a.Label[:], a.Former[:], a.Newest[:])
}

// ReadAsk reports whether a message is an Ask.
func ReadAsk(message []byte) (_ Ask, ok bool) {
	const label = len(Label{})
	if len(message) != 1+2*label+len(Nonce{}) || message[0] != askKind {
		return Ask{}, false
	}
	return Ask{Label(message[1:]), Label(message[1+label:]), Nonce(message[1+2*label:])}, true
}

// ReadPage returns the page in a message that asks for one to be kept, or nil.
func ReadPage(message []byte) Page { return pageIn(message, keepKind) }

func pageIn(message []byte, kind byte) Page {
	if len(message) != 1+PageSize && len(message) != 1+ShortSize || message[0] != kind {
		return nil
	}
	return message[1:]
}

// ForKeeper reports whether a message is about its sender's copy. Any other is about its receiver's.
func ForKeeper(message []byte) bool {
	return len(message) > 0 && (message[0] == askKind || message[0] == keepKind)
}

// Custody returns the message with the public key for which a friend may box its secret links.
func Custody(key [32]byte) []byte { return append([]byte{custodyKind}, key[:]...) }

// ReadCustody undoes Custody.
func ReadCustody(message []byte) (key [32]byte, ok bool) {
	if len(message) != 1+len(key) || message[0] != custodyKind {
		return key, false
	}
	return [32]byte(message[1:]), true
}

// Receipt returns the message that answers a page.
func (p Page) Receipt(stored bool) []byte {
	kind, nonce := byte(refusedKind), p.Nonce()
	if stored {
		kind = storedKind
	}
	return append([]byte{kind}, nonce[:]...)
}

func readReceipt(message []byte) (_ Nonce, stored, ok bool) {
	if len(message) != 1+len(Nonce{}) || message[0] != storedKind && message[0] != refusedKind {
		return Nonce{}, false, false
	}
	return Nonce(message[1:]), message[0] == storedKind, true
}

// Answer returns the messages that answer an Ask, given the pages under its two labels, the oldest first.
func (a Ask) Answer(kept, former []Page) (messages [][]byte) {
	if len(former) == 0 && len(kept) > 0 && kept[len(kept)-1].Nonce() == a.Newest {
		return [][]byte{{knownKind}}
	}
	for _, page := range slices.Concat(former, kept) {
		messages = append(messages, append([]byte{keptKind}, page...))
	}
	return append(messages, []byte{allKind})
}
