package control

import (
	"context"
	"errors"
)

// ErrNoRoomAtFriends is the one error of WaitKept that waiting does not end.
var ErrNoRoomAtFriends = errors.New("your friends have no room for all that you have")

// A Sealer sends friends a sealed copy of its member's decisions, at a fixed pace.
type Sealer interface {
	// WaitKept waits until friends have stored all the decisions that are in effect. Its error says why there is no hope of that soon.
	WaitKept(context.Context) error
}

// WaitKept implements Sealer.
func (c Client) WaitKept(ctx context.Context) error {
	_, err := c.call(ctx, request{Op: opWaitKept})
	return err
}
