package inbox

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"io"

	"filippo.io/age"

	"lanternwick.org/wick/internal/member/home"
)

// A sealed delivery is an age file. HPKE wraps its file key, since age's own identities cannot be made from a derived secret.
const stanzaType = "wick-inbox-1"

var kem = hpke.DHKEM(ecdh.X25519())

type recipient home.Key

func (r recipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	public, err := kem.NewPublicKey(r[:])
	if err != nil {
		return nil, err
	}
	wrapped, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(stanzaType), fileKey)
	return []*age.Stanza{{Type: stanzaType, Body: wrapped}}, err
}

type identity home.Key

func (i identity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	private, err := kem.NewPrivateKey(i[:])
	if err != nil || len(stanzas) != 1 || stanzas[0].Type != stanzaType {
		return nil, age.ErrIncorrectIdentity
	}
	return hpke.Open(private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(stanzaType), stanzas[0].Body)
}

func (d Delivery) seal(to home.Key) (io.Reader, error) {
	return age.EncryptReader(d.encode(), recipient(to))
}

// sealedSize bounds the length of a delivery with so much content. age adds a header, and 16 bytes to each 64 KiB.
func sealedSize(content int64) int64 { return content + content>>12 + 1<<10 }

// unseal fails with ErrDamaged, now or while the content is read, unless the fault is that of reading sealed.
func unseal(id ID, sealed io.Reader, secret home.Key) (Delivery, error) {
	var unread error
	sealed = failuresOf(sealed, func(err error) error { unread = err; return err })
	blame := func(error) error { return cmp.Or(unread, ErrDamaged) }
	plain, err := age.Decrypt(sealed, identity(secret))
	if err != nil {
		return Delivery{}, blame(err)
	}
	d, err := decode(failuresOf(plain, blame))
	if err != nil {
		return Delivery{}, blame(err)
	}
	return d.checked(id), nil
}

// failuresOf is mapErrors that leaves the reader's end alone.
func failuresOf(r io.Reader, to func(error) error) io.Reader {
	return mapErrors{r, func(err error) error {
		if err == io.EOF { //nolint:errorlint // a reader's end is never wrapped
			return err
		}
		return to(err)
	}}
}
