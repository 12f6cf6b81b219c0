// Package hiding has the rules by which a web request and its answer use a stream, so that little of them shows.
// The rules do no input or output. The router and the simulator both follow them, and so time a page alike.
package hiding

// Sender is the part of a session's stream that is told of an answer beforehand.
type Sender interface {
	Expect(n uint64)
	EndMessage(n uint64)
}

// Answer comes before the first write of an answer whose head and body have so many bytes together.
// Links then queue it by its size, and filler hides that size.
func Answer(s Sender, length uint64) {
	s.Expect(length)
	s.EndMessage(length)
}
