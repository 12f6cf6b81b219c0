package stream

import "context"

type strictKey struct{}

// WithStrictEnds returns the context for a dial whose program reads every byte that has come before a reset. Such a program gets
// io.EOF only if its peer has finished writing. Any other reads from a TCP socket, where a reset can destroy a whole answer
// that waits unread. So its idle HTTP connection ends in good order when the site's router stops.
func WithStrictEnds(ctx context.Context, strict bool) context.Context {
	return context.WithValue(ctx, strictKey{}, strict)
}

// HasStrictEnds returns what WithStrictEnds was given.
func HasStrictEnds(ctx context.Context) bool { return ctx.Value(strictKey{}) == true }
