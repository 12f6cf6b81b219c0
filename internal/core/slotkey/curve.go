package slotkey

import (
	"crypto/sha256"
	"hash"
	"io"
	"math/big"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/drand/kyber"
	"github.com/drand/kyber/group/mod"
	"github.com/drand/kyber/pairing"
)

// curve presents CIRCL's groups to package ibe, which refuses the scalars of its own library's suite for them.
// It has only the methods that ibe calls.
var curve suite

var (
	order  = new(big.Int).SetBytes(bls12381.Order())
	domain = []byte("WICK-SLOT-1_BLS12381G1_XMD:SHA-256_SSWU_RO_")
)

type suite struct{ pairing.Suite }

func (suite) G1() kyber.Group { return group{point: func() kyber.Point { return new(g1) }} }
func (suite) G2() kyber.Group { return group{point: func() kyber.Point { return new(g2) }} }
func (suite) Hash() hash.Hash { return sha256.New() }
func (suite) Pair(a, b kyber.Point) kyber.Point {
	return &gt{Gt: *bls12381.Pair(&a.(*g1).G1, &b.(*g2).G2)}
}

type group struct {
	kyber.Group
	point func() kyber.Point
}

func (g group) Point() kyber.Point { return g.point() }
func (group) Scalar() kyber.Scalar { return mod.NewInt64(0, order) }
func (group) ScalarLen() int       { return bls12381.ScalarSize }

func scalarOf(s kyber.Scalar) *bls12381.Scalar {
	k := new(bls12381.Scalar)
	k.SetBytes(s.(*mod.Int).V.Bytes())
	return k
}

// uncalled supplies the methods that ibe never calls.
type uncalled struct{ kyber.Point }

type g1 struct {
	uncalled
	bls12381.G1
}

func (p *g1) Add(a, b kyber.Point) kyber.Point { return p.uncalled.Add(a, b) }
func (p *g1) Neg(a kyber.Point) kyber.Point    { return p.uncalled.Neg(a) }
func (p *g1) Hash(identity []byte) kyber.Point {
	p.G1.Hash(identity, domain)
	return p
}

type g2 struct {
	uncalled
	bls12381.G2
}

// decode refuses all but the points of the subgroup. Under its zero, anybody could open a capsule.
func (p *g2) decode(compressed []byte) bool { return p.SetBytes(compressed) == nil && !p.IsIdentity() }

func (p *g2) Add(a, b kyber.Point) kyber.Point { return p.uncalled.Add(a, b) }
func (p *g2) Neg(a kyber.Point) kyber.Point    { return p.uncalled.Neg(a) }
func (p *g2) Equal(q kyber.Point) bool         { return p.IsEqual(&q.(*g2).G2) }

// Mul is called only for the generator.
func (p *g2) Mul(s kyber.Scalar, _ kyber.Point) kyber.Point {
	p.ScalarMult(scalarOf(s), bls12381.G2Generator())
	return p
}

type gt struct {
	uncalled
	bls12381.Gt
}

func (p *gt) Mul(s kyber.Scalar, q kyber.Point) kyber.Point {
	p.Exp(&q.(*gt).Gt, scalarOf(s))
	return p
}

func (p *gt) MarshalTo(w io.Writer) (int, error) {
	raw, err := p.MarshalBinary()
	if err != nil {
		return 0, err
	}
	return w.Write(raw)
}
