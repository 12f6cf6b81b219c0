package stream

import (
	"context"
	"fmt"
)

// ErrAway is given only to a dial that has asked for it; see WithAway.
var ErrAway = fmt.Errorf("%w: it seems to be away", ErrUnreachable)

// Away says when a dial ends with ErrAway, if heralds say that all holders of its site are long away.
type Away string

// With any other value, a dial waits as long as for a site that is silent, and ends like it.
const (
	AwayAtOnce Away = "at-once"
	AwayAtLast Away = "at-last" // after that wait
)

type awayKey struct{}

// WithAway returns the context for a dial whose client shows ErrAway and goes on trying.
func WithAway(ctx context.Context, when Away) context.Context {
	return context.WithValue(ctx, awayKey{}, when)
}

// AwayOf returns what WithAway was given.
func AwayOf(ctx context.Context) Away {
	when, _ := ctx.Value(awayKey{}).(Away)
	return when
}
