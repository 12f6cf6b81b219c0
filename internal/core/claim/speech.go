package claim

// WebPort is the one that a link leads to. It always speaks HTTP.
const WebPort = 80

// A Speech is what a member has said of the protocol on one of a block's ports.
type Speech byte

// The speeches.
const (
	HTTP   Speech = iota
	Unsaid        // the holder asks the program before anything edited reaches it
	Raw           // nothing may be edited
)
