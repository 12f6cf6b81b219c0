package control

const (
	// AwayField is how a client of the HTTP proxy asks to be told that a site is away. Its value is a stream.Away.
	AwayField = "Wick-Away"
	// StatusAway is how the proxy tells it. A holder's own excuses have the usual statuses.
	StatusAway = 523
)
