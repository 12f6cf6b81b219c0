package record

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"math/rand/v2"
)

// Payload returns the bytes that belong to an order, which no other order shares.
func (o Order) Payload() io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(o.ID))), int64(o.Size))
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
