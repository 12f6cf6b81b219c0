package depot

import (
	"crypto/cipher"
	"slices"
)

// Opener is a reader's place in a piece. It passes on no byte that the holder has not vouched for.
type Opener struct {
	left, filler int
	next         hash
	key, mask    cipher.Stream
}

// NewOpener begins a piece. It returns nil for a notice that no holder would send.
func NewOpener(n *Notice) *Opener {
	if n.Length == 0 || n.Length > PieceSize || !validFiller(n.Filler) {
		return nil
	}
	return &Opener{int(n.Length), int(n.Filler), n.First, n.Key.stream(), n.Mask.stream()}
}

// Done reports whether the piece has ended.
func (o *Opener) Done() bool { return o.left == 0 }

// Open checks a record, and decrypts it in place. It returns one spare byte and then the document's, of which filler has none.
func (o *Opener) Open(record []byte) (plain []byte, ok bool) {
	o.mask.XORKeyStream(record, record)
	if o.left <= partSize && o.filler > 0 {
		ok = len(record) == nextFiller(o.filler) && !slices.ContainsFunc(record, func(b byte) bool { return b != 0 })
		o.filler -= lengthSize + len(record)
		return record[:min(len(record), 1)], ok
	}
	if len(record) != hashSize+min(o.left, partSize) || hashOf(record) != o.next {
		return nil, false
	}
	o.next, o.left = hash(record), o.left-len(record[hashSize:])
	o.key.XORKeyStream(record[hashSize:], record[hashSize:])
	return record[hashSize-1:], true
}
