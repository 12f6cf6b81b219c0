package control

import (
	"context"
	"errors"
	"time"
)

// A Postman moves deliveries for a member who waits.
type Postman interface {
	// Deliver returns nil once the inbox has the outbox's entry with an ID.
	Deliver(ctx context.Context, id string) error
	// CollectLast has a follower of a block's inbox take no more deliveries, and fetches those that it has.
	CollectLast(ctx context.Context, block, follower string) (Collection, error)
}

// CollectWait bounds CollectLast, and so how long a second router, which may have been seized, can put off its retirement.
const CollectWait = 3 * time.Minute

// A Collection is what came of CollectLast.
type Collection struct {
	Damaged   int `json:"damaged,omitempty"`
	Collected int `json:"collected,omitempty"`
	// Remaining has the sizes of the deliveries that are known to be left, by their IDs.
	Remaining map[string]int64 `json:"remaining,omitempty"`
	// Trouble is why those are left, and why others may be.
	Trouble string `json:"trouble,omitempty"`
}

// Deliver implements Postman.
func (c Client) Deliver(ctx context.Context, id string) error {
	_, err := c.call(ctx, request{Op: opDeliver, Name: id})
	return err
}

// CollectLast implements Postman.
func (c Client) CollectLast(ctx context.Context, block, follower string) (Collection, error) {
	r, err := c.call(ctx, request{Op: opCollect, Name: block, Holder: follower})
	return r.Collection, err
}

func (s *server) answerPostman(ctx context.Context, req request) (r reply, err error) {
	switch postman, ok := s.router.(Postman); {
	case !ok:
		err = errors.ErrUnsupported
	case req.Op == opDeliver:
		err = postman.Deliver(ctx, req.Name)
	default:
		r.Collection, err = postman.CollectLast(ctx, req.Name, req.Holder)
	}
	return r, err
}
