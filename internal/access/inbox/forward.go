package inbox

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"os"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// keeperHeader has the claim under which a follower took a delivery, and its serving key's signature of the ID, in hexadecimal.
	keeperHeader = "Wick-Kept-Under"
	keeperLabel  = "wick kept delivery 1"
	// handedHeader goes with it if a collector may have stored the delivery.
	handedHeader = "Wick-Handed"
)

// A Keeper is a router that has served an inbox under some claim, which may since have been replaced.
type Keeper struct {
	Claim claim.Claim
	Key   claim.ServingKey
}

func (k Keeper) vouchFor(id ID) http.Header {
	signature := claim.NewSigner(k.Key).Sign(keeperLabel, id[:])
	return http.Header{keeperHeader: {hex.EncodeToString(slices.Concat(k.Claim[:], signature[:]))}}
}

// wasKept reports whether a request shows that one of the inbox's own routers, present or past, has called a delivery stored.
func (t Terms) wasKept(r *http.Request, id ID) bool {
	proof, err := hex.DecodeString(r.Header.Get(keeperHeader))
	if err != nil || len(proof) != claim.ClaimSize+len(claim.Signature{}) {
		return false
	}
	under := claim.Claim(proof)
	return under.Address(t.Network) == t.Block && under.Verify(t.Network) && under.Serving().Signed(claim.Signature(proof[claim.ClaimSize:]), keeperLabel, id[:])
}

// Forward sends deliveries to their inbox, still sealed, and returns how many that has stored, and why it has not stored another.
// The stored ones count as collected. It is for a follower that nobody collects from any more, and for one goroutine at a time.
func (s *Spool) Forward(ctx context.Context, inbox Dial, as Keeper, deliveries []Spooled) (stored int, failure error) {
	c, done := newClient(ctx, inbox, func() {})
	defer done()
	if err := c.do(http.MethodGet, deliveriesPath+ID{}.String(), nil, nil, new(description).read); err != nil { // its port may have gone to a program
		return 0, err
	}
	for _, d := range deliveries {
		err := s.forward(c, as, d)
		if failure = cmp.Or(failure, err); err == nil {
			stored++
		} else if !errors.Is(err, ErrTooLarge) && !errors.Is(err, ErrSpool) { // the rest would fare no better
			break
		}
	}
	return stored, failure
}

func (s *Spool) forward(c client, as Keeper, d Spooled) error {
	s.leaving.Store(&d.ID) // this router may stand in for the inbox again by now, and must give itself no receipt
	defer s.leaving.Store(nil)
	sealed, err := os.Open(d.path)
	if err != nil {
		return ErrSpool
	}
	defer sealed.Close()
	header := as.vouchFor(d.ID)
	if d.past() != unseen {
		header.Set(handedHeader, "1")
	}
	if err := c.put(d.ID, header, sealed); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mark(d, handedSuffix) // it may have gone to another follower
}
