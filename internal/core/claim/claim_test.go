package claim_test

import (
	"crypto/ecdh"
	"errors"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

var (
	network = claim.NetworkNamed("test")
	key     = claim.BlockKey{1}
	serving = claim.ServingKey{2}
	sample  = key.Sign(network, 1, serving)
)

func TestHostNamesAsPeopleTypeThem(t *testing.T) {
	block := key.Address(network)
	host := block.Host()
	for _, typed := range []string{host, strings.ToUpper(host), "www.archive." + host, host + ".", " " + host + "\r\n"} {
		if got, err := claim.ParseHost(typed); got != block || err != nil {
			t.Errorf("%q: %v", typed, err)
		}
	}
	for typed, want := range map[string]error{"example.org": claim.ErrNotMesh, host[1:]: claim.ErrHostForm, "0" + host[1:]: claim.ErrHostForm} {
		if _, err := claim.ParseHost(typed); !errors.Is(err, want) {
			t.Errorf("%q: %v", typed, err)
		}
	}
	for i := range len(host) - len(claim.Suffix) {
		for _, c := range "abcdefghijklmnopqrstuvwxyz234567" {
			if typo := host[:i] + string(c) + host[i+1:]; typo != host {
				if _, err := claim.ParseHost(typo); !errors.Is(err, claim.ErrHostTypo) {
					t.Errorf("%q: %v", typo, err)
				}
			}
		}
	}
	if got, ok := claim.AddressOf(block.IP()); got != block || !ok {
		t.Error("the block does not contain its own address")
	}
}

func TestEveryBitOfClaimAndBeaconIsSigned(t *testing.T) {
	beacon := serving.Announce(&sample, nil, claim.Salt{}, nil, "")
	if !sample.Verify(network) || !beacon.Verify(&sample, "") || sample.Address(network) != key.Address(network) || !serving.Serves(&sample) {
		t.Fatal("the originals do not verify")
	}
	for i := range claim.BeaconSize {
		c, b := sample, beacon
		c[i%claim.ClaimSize] ^= 1 << (i % 8)
		b[i] ^= 1 << (i % 8)
		if c.Verify(network) || b.Verify(&sample, "") {
			t.Errorf("a change to byte %d goes unnoticed", i)
		}
	}
	if newer := key.Sign(network, 2, serving); beacon.Verify(&newer, "") || sample.Verify(claim.NetworkNamed("other")) {
		t.Error("a signature holds for another claim or network")
	}
}

func TestClaimsAreTotallyOrdered(t *testing.T) {
	var claims []claim.Claim
	for i := range 12 {
		claims = append(claims, key.Sign(network, uint64(i%3), claim.ServingKey{byte(i)}))
	}
	for i, a := range claims {
		for j, b := range claims {
			if (a.Beats(&b) == b.Beats(&a)) != (i == j) || a.Version() > b.Version() && !a.Beats(&b) {
				t.Errorf("claims %d and %d are not ordered", i, j)
			}
			for _, c := range claims {
				if a.Beats(&b) && b.Beats(&c) && !a.Beats(&c) {
					t.Error("the order is not transitive")
				}
			}
		}
	}
}

func TestTokensProveOnlyTheirMetric(t *testing.T) {
	origin, _ := claim.NewDoor(network, [32]byte{7})
	beacon := origin.Beacon
	if origin.Metric >= claim.MaxHeight || beacon.Heralds() != nil {
		t.Error("a door starts at", origin.Metric, "and names", beacon.Heralds())
	}
	for _, metric := range []int{origin.Metric, 383, 384, 385, 1024, 1025, claim.MaxMetric} {
		token := beacon.Advance(origin.Token, origin.Metric, metric)
		if !beacon.Proves(token, metric) || beacon.Proves(token, metric-1) || beacon.Proves(token, metric+1) {
			t.Errorf("metric %d", metric)
		}
	}
	for i := 0; i+claim.TokenSize <= len(beacon); i++ {
		if beacon.Proves(claim.Token(beacon[i:]), 384) {
			t.Error("the beacon gives a token away")
		}
	}
}

func TestBeaconNamesHeraldsAndFollowsAnyOther(t *testing.T) {
	old := serving.Originate(&sample, 900).Beacon // laid out like a block's in release 0.1
	first := serving.Announce(&sample, &old, claim.Salt{1}, []claim.Address{{3}, {1}, {2}, {1}}, "")
	second := serving.Announce(&sample, &first, first.Salt(), nil, "")
	if !reflect.DeepEqual(first.Heralds(), []claim.Address{{1}, {2}, {3}}) || second.Heralds() != nil || second.Salt() != (claim.Salt{1}) {
		t.Error(first.Heralds(), second.Heralds(), second.Salt())
	}
	if unaware := serving.Announce(&sample, nil, claim.Salt{}, nil, ""); !unaware.Beats(&old) || !second.Beats(&first) {
		t.Error("a later beacon loses")
	}
}

func TestWorkIsGroundInStepsForOneBlock(t *testing.T) {
	var salt claim.Salt
	block, calls := key.Address(network), 0
	if !salt.Grind(block, 0, 0) {
		t.Error("no work takes a step")
	}
	for !salt.Grind(block, 16, 100) {
		calls++
	}
	if calls == 0 || salt.Work(block) < 16 || salt.Work(claim.Address{}) >= 16 {
		t.Error(calls, salt.Work(block), salt.Work(claim.Address{}))
	}
}

func TestSessionKeysMatch(t *testing.T) {
	secret := serving.SessionSecret()
	private, _ := ecdh.X25519().NewPrivateKey(secret[:])
	if public, err := sample.SessionKey(); err != nil || public != [32]byte(private.PublicKey().Bytes()) {
		t.Error(err)
	}
}

// Members' host names depend on this never changing.
func TestKnownAddress(t *testing.T) {
	if host := key.Address(network).Host(); host != "52zl2p2nr7lpzpoed6f4zyfz.wick" {
		t.Error(host)
	}
}

func FuzzParseHost(f *testing.F) {
	f.Add("www." + key.Address(network).Host())
	f.Fuzz(func(t *testing.T, host string) {
		if a, err := claim.ParseHost(host); err == nil && !strings.Contains(strings.ToLower(host), a.Host()) {
			t.Errorf("%q was read as %s", host, a.Host())
		}
	})
}

func TestASecretLinkWithASignThatNoLinkHasIsCalledMistyped(t *testing.T) {
	host := claim.BlockKey{1}.MainLink(claim.Network{}).Host()
	if _, err := claim.ParseLink("0" + host[1:]); !errors.Is(err, claim.ErrHostTypo) {
		t.Error(err)
	}
}
