package tunnel

import (
	"crypto/mlkem"
	"fmt"
	"time"
)

// Every handshake has a pre-shared key that was agreed by ML-KEM, so a recording stays unreadable unless both
// that and X25519 are broken. The leader's key rides in the first Noise message, and the follower's ciphertext
// in front of the second, which is where KKpsk2 first needs the secret. Later handshakes use the same secret, and
// are a tenth of the size: a slow line that stalls cannot afford more.

// renewSecretAfter bounds what a router's memory would give away to somebody who can break X25519.
const renewSecretAfter = time.Hour

// kemSecret is the outcome of one ML-KEM exchange.
type kemSecret struct {
	attempt attemptName // in which it was agreed
	key     []byte
	made    time.Duration
}

// presharedKey ties a handshake to both friends' incarnations, so it fails if the hellos around it name others. It is nil for an empty secret.
func (s kemSecret) presharedKey(leader, follower uint64) []byte {
	if s.key == nil {
		return nil
	}
	key := derive(s.key, fmt.Sprintf("wick tunnel incarnations %016x %016x", leader, follower))
	return key[:]
}

// secret returns that of the current session, or else the zero value.
func (p *peer) secret() kemSecret {
	if p.current == nil {
		return kemSecret{}
	}
	return p.current.secret
}

func (e *Endpoint) newKEMKey() *mlkem.DecapsulationKey768 {
	var seed [mlkem.SeedSize]byte
	_, _ = e.config.Rand.Read(seed[:]) // cannot fail
	return must(mlkem.NewDecapsulationKey768(seed[:]))
}

// followersSecret returns a new secret if the leader has sent a key. On failure the secret is empty, which Noise refuses.
func (p *peer) followersSecret(now time.Duration, attempt attemptName, leadersKey []byte) (secret kemSecret, ciphertext []byte) {
	if len(leadersKey) == 0 {
		return p.secret(), nil
	}
	public, err := mlkem.NewEncapsulationKey768(leadersKey)
	if err != nil {
		return kemSecret{}, nil
	}
	key, ciphertext := public.Encapsulate() // it draws from the system, which changes no size or time in a simulation
	return kemSecret{attempt, key, now}, ciphertext
}

// leadersSecret is the other half of followersSecret.
func (p *peer) leadersSecret(now time.Duration, a *attempt, ciphertext []byte) kemSecret {
	if a.kem == nil {
		return p.secret()
	}
	key, err := a.kem.Decapsulate(ciphertext)
	if err != nil {
		return kemSecret{}
	}
	return kemSecret{a.message.attempt, key, now}
}
