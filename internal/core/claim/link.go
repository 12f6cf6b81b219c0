package claim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"strings"
)

// Secret is what all the secret links of one block share. It tells no reader from another.
type Secret [16]byte

// gateMark begins every Gate.
const gateMark = "\xe7\x1c\x9d"

// Gate returns the hash of a secret that gets a hello past heralds and guards. An invitation has that in the secret's place,
// so a gate is its own gate. One secret in 16 million is too, and its block then takes no common pass. Zeros stay zeros.
func (s Secret) Gate() Secret {
	if s == (Secret{}) || string(s[:len(gateMark)]) == gateMark {
		return s
	}
	sum := sha256.Sum256(join("wick gate 1", s[:]))
	return Secret(append([]byte(gateMark), sum[:]...))
}

// Pass is the part of a secret link that only the holder checks. Each link has
// its own, so that one can be revoked. A key list lets it be guessed offline, slowly, and a part of its link quickly.
type Pass [8]byte

// Link is what a reader knows of a block. A bare link has only the address.
type Link struct {
	Block  Address
	Secret Secret
	Pass   Pass
}

const (
	secretLinkSize = AddressSize + len(Secret{}) + len(Pass{}) + checksumSize
	// ShortLinkLetters is the length of a secret link's label in its short form, which earlier releases gave out. It is all that DNS allows.
	ShortLinkLetters = 63
	// LinkLetters is the length of the long form, which has more of a checksum, and a veiled secret. No question to a name server can hold that.
	// Like the two other lengths it is a multiple of three, so that one name can replace another in base 64.
	LinkLetters = ShortLinkLetters + 3
)

// MainLink returns the secret link that the block key alone can bring back.
func (k BlockKey) MainLink(n Network) Link { return k.RenewedLink(n, 0, 0) }

// RenewedLink returns the main link of a block whose links have been replaced so many times. The salt may be zero.
func (k BlockKey) RenewedLink(n Network, renewals int, salt uint32) Link {
	context := n[:]
	if renewals > 0 {
		context = binary.BigEndian.AppendUint32(context, uint32(renewals))
	}
	raw := Derive(k.Salted(salt), "wick main link 1", context)
	return Link{k.Address(n), Secret(raw[:]), Pass(raw[len(Secret{}):])}
}

// Salted returns the key from which links with a salt derive.
func (k BlockKey) Salted(salt uint32) [32]byte {
	if salt == 0 {
		return k
	}
	return Derive(k, "wick salted links 1", binary.BigEndian.AppendUint32(nil, salt))
}

// Bare reports whether l has no secret.
func (l Link) Bare() bool { return l.Secret == Secret{} }

// Host returns the checksummed host name that a reader types.
func (l Link) Host() string { return l.host(LinkLetters) }

// ShortHost returns the form that is stored. It is valid too, but a program that looks it up shows it to a name server.
func (l Link) ShortHost() string { return l.host(ShortLinkLetters) }

// HostAs returns the form that a text has. To a browser, the two are different sites.
func (l Link) HostAs(text string) string {
	if short := l.ShortHost(); strings.Contains(strings.ToLower(text), short) {
		return short
	}
	return l.Host()
}

// SameHost reports whether two host names in lower case, which may have subdomains and a port, differ at most in the form of their link.
func SameHost(a, b string) bool {
	if len(a) < len(b) {
		a, b = b, a
	}
	if len(a)-len(b) != LinkLetters-ShortLinkLetters {
		return a == b
	}
	name, _, _ := strings.Cut(a, ":")
	link, err := ParseLink(name)
	return err == nil && strings.Replace(a, link.Host(), link.ShortHost(), 1) == b
}

func (l Link) host(letters int) string {
	if l.Bare() {
		return l.Block.Host()
	}
	form := "wick link 1"
	if letters == LinkLetters {
		form, l = "wick link 2", l.veiled()
	}
	raw := append(append(l.Block[:], l.Secret[:]...), l.Pass[:]...)
	sum := sha256.Sum256(join(form, raw))
	label := hostEncoding.EncodeToString(append(raw, sum[:checksumSize]...)) + hostEncoding.EncodeToString(sum[checksumSize:])
	return label[:letters] + Suffix
}

// veiled returns l with a secret that only its whole pass brings back, and undoes that too.
// The secret alone gives a block's common pass, so no part of a link may have it. See journal/common-pass.md.
func (l Link) veiled() Link {
	veil := sha256.Sum256(join("wick link veil 1", l.Block[:], l.Pass[:]))
	subtle.XORBytes(l.Secret[:], l.Secret[:], veil[:])
	return l
}

// String leaves the secret out, so that a link cannot reach a log by accident.
func (l Link) String() string { return l.Block.Host() }

// ParseLink reads a bare or secret host name in any letter case, with or
// without subdomains and a final dot.
func ParseLink(host string) (Link, error) {
	name, ok := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(host)), "."), Suffix)
	if !ok {
		return Link{}, ErrNotMesh
	}
	label := name[strings.LastIndexByte(name, '.')+1:]
	secret := len(label) == LinkLetters || len(label) == ShortLinkLetters
	raw, err := hostEncoding.DecodeString(label[:min(len(label), ShortLinkLetters)])
	if err != nil && len(label) == LinkLetters { // such as 0 for o
		return Link{}, ErrHostTypo
	} else if err != nil || len(raw) != AddressSize+checksumSize && (!secret || len(raw) != secretLinkSize) {
		return Link{}, ErrHostForm
	}
	l := Link{Block: Address(raw)}
	if len(raw) == secretLinkSize {
		l.Secret, l.Pass = Secret(raw[AddressSize:]), Pass(raw[AddressSize+len(l.Secret):])
	}
	if len(label) == LinkLetters {
		l = l.veiled()
	}
	if l.host(len(label)) != label+Suffix {
		return Link{}, ErrHostTypo
	}
	return l, nil
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Signer signs short statements. Each kind of statement has its own label.
type Signer ed25519.PrivateKey

// PublicKey checks what a Signer has signed.
type PublicKey [ed25519.PublicKeySize]byte

// NewSigner returns the signer with this seed.
func NewSigner(seed [32]byte) Signer { return Signer(ed25519.NewKeyFromSeed(seed[:])) }

// Signer returns the key that everyone with the secret's Gate has for one purpose under one claim.
func (s Secret) Signer(purpose string, c *Claim) Signer {
	gate := s.Gate()
	return NewSigner(Derive(sha256.Sum256(gate[:]), purpose, c[:]))
}

// Public returns the key that checks s's signatures.
func (s Signer) Public() PublicKey { return PublicKey(s[ed25519.SeedSize:]) }

// Sign signs the parts of a statement, all but the last of which have a fixed length.
func (s Signer) Sign(label string, parts ...[]byte) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(s), join(label, parts...)))
}

// Signed reports whether signature is the result of Sign.
func (k PublicKey) Signed(signature Signature, label string, parts ...[]byte) bool {
	return verify(k[:], join(label, parts...), signature[:])
}

// Serving returns the public half of the claim's serving key.
func (c *Claim) Serving() PublicKey { return PublicKey(c.servingKey()) }
