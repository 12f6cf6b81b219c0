// Package depot lets a holder leave documents with its guard, so that their bytes cross its leg once.
//
// The holder's Stock leaves them in a fixed order, in which no reader has a part, and the guard's Store keeps them. Every request
// still reaches the holder. In place of a piece of its answer, the holder sends the reader a Notice and the guard an Order.
// The guard's Expander then puts the piece into the same flow, and the reader's Opener checks it.
// The guard leaves copies with the block's heralds, whose Expanders do the same for a crowd. See journal/depot.md.
package depot

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// PieceSize is how many of a document's bytes one order stands for.
	PieceSize = 64 << 10
	// MaxDocument is the size of the largest document that is left with a guard.
	MaxDocument = 32 << 20

	// A stored record is the hash of the next one, and then its part of the piece under the piece's key. With parts of
	// this size, a whole piece and its notice take less of a flow than a session's records would, and filler makes up the rest.
	hashSize, partSize = 16, 3 << 10
	recordSize         = hashSize + partSize
	lengthSize         = 2 // before each record on a flow
	maxSealed          = PieceSize + (PieceSize+partSize-1)/partSize*hashSize

	// leastCost is what a piece counts as in a Store, which bounds their number.
	leastCost = 16 << 10
)

// A Piece is the part of a document that begins at Index times PieceSize.
type Piece struct {
	Size  int // of the whole document
	Index int
	Bytes []byte
}

// pieceID stands for all of a Piece, so no answer is ever given other bytes than its own.
type pieceID [sha256.Size]byte

func (p Piece) id() pieceID {
	sum := sha256.New()
	sum.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(p.Size)), uint32(p.Index)))
	sum.Write(p.Bytes)
	return pieceID(sum.Sum(nil))
}

type (
	key  [16]byte
	hash [hashSize]byte
	// An account is a holder's secret name for one block's pieces at one guard.
	account [16]byte
	// A slot names a piece in an account. No reader can work it out, and so none can ask a door whether it has the piece.
	slot [16]byte
)

func (k key) stream() cipher.Stream {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// keyOf gives no two contents one key. It gives one content the same after a restart, so what a guard has stays of use.
func keyOf(secret [32]byte, id pieceID) key {
	raw := claim.Derive(secret, "wick depot key 1", id[:])
	return key(raw[:])
}

func hashOf(record []byte) hash {
	sum := sha256.Sum256(record)
	return hash(sum[:])
}

func (a account) slotOf(first hash) slot { return slot(hashOf(slices.Concat(a[:], first[:]))) }

func sealedSize(n int) int { return n + (n+partSize-1)/partSize*hashSize }

func costOf(sealed int) int { return max(sealed, leastCost) }

// seal returns a piece's records, and the hash of the first.
func seal(k key, plain []byte) (sealed []byte, first hash) {
	sealed, stream := make([]byte, sealedSize(len(plain))), k.stream()
	records := slices.Collect(slices.Chunk(sealed, recordSize))
	for i, record := range records {
		stream.XORKeyStream(record[hashSize:], plain[i*partSize:][:len(record)-hashSize])
	}
	for _, record := range slices.Backward(records) {
		copy(record, first[:])
		first = hashOf(record)
	}
	return sealed, first
}

// firstOf returns the hash of the first record, if each names the next.
func firstOf(sealed []byte) (first hash, whole bool) {
	for _, record := range slices.Backward(slices.Collect(slices.Chunk(sealed, recordSize))) {
		if len(record) <= hashSize || hash(record) != first {
			return hash{}, false
		}
		first = hashOf(record)
	}
	return first, len(sealed) > 0
}
