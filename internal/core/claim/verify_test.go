package claim

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func verifyTogether(n Network, c Claim, b Beacon) bool {
	other, serving := BlockKey{7}, ServingKey{8}
	good := other.Sign(n, 1, serving)
	beacon := serving.Announce(&good, nil, Salt{}, nil, "")
	batch := NewBatch(2)
	batch.Add(n, &Record{Claim: good, Beacon: beacon})
	batch.Add(n, &Record{Claim: c, Beacon: b})
	return batch.Verify()
}

func TestBatchCatchesEveryChange(t *testing.T) {
	n, serving := NetworkNamed("test"), ServingKey{2}
	claim := BlockKey{1}.Sign(n, 1, serving)
	beacon := serving.Announce(&claim, nil, Salt{}, nil, "")
	if !verifyTogether(n, claim, beacon) {
		t.Fatal("the originals do not verify")
	}
	for i := range max(ClaimSize, BeaconSize) {
		c, b := claim, beacon
		c[i%ClaimSize] ^= 1 << (i % 8)
		b[i%BeaconSize] ^= 1 << (i % 8)
		if verifyTogether(n, c, beacon) || verifyTogether(n, claim, b) {
			t.Errorf("a change to byte %d goes unnoticed", i)
		}
	}
	strange := BlockKey{1}.sign(n, 0xff, 1, serving)
	if verifyTogether(n, strange, serving.Announce(&strange, nil, Salt{}, nil, "")) {
		t.Error("a claim of an unknown kind passes")
	}
}

// A key's owner can make a signature that holds only with the cofactor. Were it
// judged differently alone and in a batch, routers would disagree on the claim.
func TestCraftedSignatureIsJudgedTheSameWayInABatch(t *testing.T) {
	n, key, serving := NetworkNamed("test"), BlockKey{1}, ServingKey{2}
	c := key.Sign(n, 1, serving)
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	ofOrder8, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	expanded := sha512.Sum512(key[:])
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])
	nonce, _ := new(edwards25519.Scalar).SetUniformBytes(expanded[:])
	point := new(edwards25519.Point).ScalarBaseMult(nonce)
	r := point.Add(point, ofOrder8).Bytes()
	digest := sha512.Sum512(slices.Concat(r, c.blockKey(), c.signed(n)))
	challenge, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	copy(c[claimSignature:], append(r, challenge.MultiplyAdd(challenge, secret, nonce).Bytes()...))

	if ed25519.Verify(c.blockKey(), c.signed(n), c[claimSignature:]) {
		t.Fatal("the signature is an ordinary one")
	}
	beacon := serving.Announce(&c, nil, Salt{}, nil, "")
	for range 32 {
		if !c.Verify(n) || !verifyTogether(n, c, beacon) {
			t.Fatal("rejected")
		}
	}
}

// Routers check records alone or in batches, as they happen to arrive, and must agree.
func FuzzRecord(f *testing.F) {
	n, serving := NetworkNamed("test"), ServingKey{2}
	genuine := BlockKey{1}.Sign(n, 1, serving)
	origin := serving.Originate(&genuine, 1)
	signed := origin.Beacon
	f.Add(genuine[:], signed[:], origin.Token[:], origin.Metric)
	f.Add([]byte{kindBlock, 1}, []byte{}, []byte{}, -1)
	f.Fuzz(func(t *testing.T, rawClaim, rawBeacon, rawToken []byte, metric int) {
		var c Claim
		var b Beacon
		var token Token
		copy(c[:], rawClaim)
		copy(b[:], rawBeacon)
		copy(token[:], rawToken)
		alone := c.Verify(n) && b.Verify(&c, "")
		if alone != verifyTogether(n, c, b) || alone != (c == genuine && b == signed) {
			t.Errorf("alone it verifies: %v", alone)
		}
		if signed.Proves(token, metric) && metric < origin.Metric {
			t.Errorf("proved the metric %d, below the start", metric)
		}
		if _, err := c.SessionKey(); alone && err != nil || len(b.Heralds()) > MaxHeralds {
			t.Error("the key or the heralds are misread: ", err)
		}
	})
}
