package record

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"strconv"
)

// Paths is how many addresses a site's documents share. Those of one address differ in a few bytes only.
const Paths = 4

// Path is the address that an order asks for.
func (o Order) Path() string {
	if o.Document == 0 {
		return "/"
	}
	return "/" + strconv.Itoa(o.Document%Paths)
}

// Payload returns the bytes that belong to an order, which only orders for the same Document share.
func (o Order) Payload() io.Reader {
	if o.Document != 0 {
		return &marked{Reader: Order{ID: o.Host + o.Path(), Size: o.Size}.Payload(), mark: byte(o.Document / Paths)}
	}
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(o.ID))), int64(o.Size))
}

// PayloadAt returns the bytes with which a holder answers. Personal answers
// differ in so few places that only a comparison of every byte tells them apart.
func (o Order) PayloadAt(holder int) io.Reader {
	if !o.Personal {
		return o.Payload()
	}
	return &marked{Reader: o.Payload(), mark: byte(holder + 1)}
}

type marked struct {
	io.Reader
	mark   byte
	offset int
}

func (m *marked) Read(p []byte) (int, error) {
	const first, gap = 30_000, 100_000
	n, err := m.Reader.Read(p)
	for i := range n {
		if (m.offset+i)%gap == first {
			p[i] ^= m.mark
		}
	}
	m.offset += n
	return n, err
}

// Consume reads r to its end and describes what came.
func Consume(r io.Reader) Body {
	hash := sha256.New()
	n, err := io.Copy(hash, r)
	body := Body{Bytes: int(n), Digest: hex.EncodeToString(hash.Sum(nil)[:12])}
	if err != nil {
		body.Error = err.Error()
	}
	return body
}

// Begins reports whether the bytes that were read are the start of those sent.
func (b Body) Begins(sent io.Reader) bool {
	start := Consume(io.LimitReader(sent, int64(b.Bytes)))
	return b.Bytes == start.Bytes && b.Digest == start.Digest
}
