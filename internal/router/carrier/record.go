package carrier

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"slices"

	"lanternwick.org/wick/internal/core/tunnel"
)

// Each direction of a connection is a random salt and then sealed records, so
// every byte looks random. A record is a length (2 bytes) and a content, each sealed
// with AES-GCM. The content is datagrams, each after its length (2), and any zeros.
const (
	saltSize   = 32
	tagSize    = 16
	lengthSize = 2
	headSize   = lengthSize + tagSize
	maxRecord  = 16 << 10
	// The first paddedRecords get up to maxPadding zeros, as a handshake's sizes would give it away.
	paddedRecords = 16
	maxPadding    = 512
)

var errMalformed = errors.New("malformed record")

// direction seals or opens the records of one direction.
type direction struct {
	aead   cipher.AEAD
	sealed uint64
	nonce  [12]byte
}

// newDirection takes the dialler's salt, and for the way back also the listener's.
func newDirection(secret [32]byte, salts ...[]byte) *direction {
	// These fail only on a wrong length.
	key, _ := hkdf.Key(sha256.New, secret[:], slices.Concat(salts...), "wick stream", 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return &direction{aead: aead}
}

func newSalt() []byte {
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // documented never to fail
	return salt
}

func (d *direction) nextNonce() []byte {
	binary.BigEndian.PutUint64(d.nonce[4:], d.sealed)
	d.sealed++
	return d.nonce[:]
}

// appendDatagram adds a datagram to a record's content.
func appendDatagram(content, datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(content, uint16(len(datagram))), datagram...)
}

// seal appends records that hold all of content.
func (d *direction) seal(out, content []byte) []byte {
	for len(content) > 0 {
		size, padding := 0, 0
		for size < len(content) && size < maxRecord-maxPadding-lengthSize-tunnel.MaxDatagram {
			size += lengthSize + int(binary.BigEndian.Uint16(content[size:]))
		}
		if d.sealed < 2*paddedRecords {
			padding = mathrand.IntN(maxPadding)
		}
		out = slices.Grow(out, headSize+size+padding+tagSize)
		out = d.aead.Seal(out, d.nextNonce(), binary.BigEndian.AppendUint16(out[len(out):], uint16(size+padding)), nil)
		out = d.aead.Seal(out, d.nextNonce(), append(append(out[len(out):], content[:size]...), make([]byte, padding)...), nil)
		content = content[size:]
	}
	return out
}

// opens reports whether the first record's head belongs to this direction.
func (d *direction) opens(head []byte) bool {
	_, err := d.aead.Open(nil, make([]byte, len(d.nonce)), head, nil)
	return err == nil
}

// read returns the datagrams of the next record. They lie in buf.
func (d *direction) read(in io.Reader, buf *[maxRecord + tagSize]byte, datagrams [][]byte) ([][]byte, error) {
	length, err := d.open(in, buf[:headSize])
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(length))
	if size > maxRecord {
		return nil, errMalformed
	}
	content, err := d.open(in, buf[:size+tagSize])
	if err != nil {
		return nil, err
	}
	return split(content, datagrams)
}

func (d *direction) open(in io.Reader, buf []byte) ([]byte, error) {
	if _, err := io.ReadFull(in, buf); err != nil {
		return nil, err
	}
	return d.aead.Open(buf[:0], d.nextNonce(), buf, nil)
}

func split(content []byte, datagrams [][]byte) ([][]byte, error) {
	for len(content) >= lengthSize {
		size := int(binary.BigEndian.Uint16(content))
		content = content[lengthSize:]
		if size == 0 {
			break // the rest is padding
		}
		if size > len(content) {
			return nil, errMalformed
		}
		datagrams, content = append(datagrams, content[:size:size]), content[size:]
	}
	return datagrams, nil
}
