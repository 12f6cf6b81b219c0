package inbox

import (
	"context"
	"errors"
	"os"
)

// Forward sends deliveries to their inbox as any sender would, still sealed, and returns how many that has stored. Those count as collected.
// It is for a follower that nobody collects from any more, and for one goroutine at a time.
func (s *Spool) Forward(ctx context.Context, inbox Dial, deliveries []Spooled) (stored int) {
	c, done := newClient(ctx, inbox, func() {})
	defer done()
	for _, d := range deliveries {
		if err := s.forward(c, d); err == nil {
			stored++
		} else if !errors.Is(err, ErrTooLarge) && !errors.Is(err, errSpool) { // the rest would fare no better
			break
		}
	}
	return stored
}

func (s *Spool) forward(c client, d Spooled) error {
	s.leaving.Store(&d.ID) // this router may stand in for the inbox again by now, and must give itself no receipt
	defer s.leaving.Store(nil)
	sealed, err := os.Open(d.path)
	if err != nil {
		return errSpool
	}
	defer sealed.Close()
	if err := c.put(d.ID, sealed); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mark(d)
}
