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
	beacon := serving.Beacon(&sample, 1, [claim.SaltSize]byte{}, claim.Plan{})
	if !sample.Verify(network) || !beacon.Verify(&sample) || sample.Address(network) != key.Address(network) || !serving.Serves(&sample) {
		t.Fatal("the originals do not verify")
	}
	for i := range claim.BeaconSize {
		c, b := sample, beacon
		c[i%claim.ClaimSize] ^= 1 << (i % 8)
		b[i] ^= 1 << (i % 8)
		if c.Verify(network) || b.Verify(&sample) {
			t.Errorf("a change to byte %d goes unnoticed", i)
		}
	}
	if newer := key.Sign(network, 2, serving); beacon.Verify(&newer) || sample.Verify(claim.NetworkNamed("other")) {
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
	beacon := serving.Beacon(&sample, 1, [claim.SaltSize]byte{7}, claim.Plan{})
	origin := serving.Origin(&sample, &beacon)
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

func TestOnlyTheServingKeyReadsThePlan(t *testing.T) {
	plan := claim.Plan{Heralds: []claim.Address{{1}, {2}, {3}, {4}}, Pool: 900, Signer: [8]byte{5}}
	beacon := serving.Beacon(&sample, 1, [claim.SaltSize]byte{}, plan)
	if !reflect.DeepEqual(serving.Plan(&beacon), plan) || reflect.DeepEqual(claim.ServingKey{3}.Plan(&beacon), plan) {
		t.Error(serving.Plan(&beacon))
	}
	if proof := serving.Appoint(plan.Heralds[0], &beacon); !sample.Appoints(plan.Heralds[0], &beacon, proof[:]) || sample.Appoints(plan.Heralds[1], &beacon, proof[:]) {
		t.Error("an appointment does not name one door")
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
