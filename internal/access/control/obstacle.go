package control

// An Obstacle keeps a first router from knowing that a second router, which is away, will hear of a change before it serves.
type Obstacle string

// The obstacles.
const (
	ArbitersAway      Obstacle = "arbiters-away"
	ArbitersDisagree  Obstacle = "arbiters-disagree"
	ArbitersTooOld    Obstacle = "arbiters-too-old"
	ArbitersUnknown   Obstacle = "arbiters-unknown"
	FollowerTooOld    Obstacle = "second-router-too-old"
	FollowerOverruled Obstacle = "second-router-confirmed"
)

// Explain returns a sentence about a second router with this name.
func (o Obstacle) Explain(name string) string {
	switch o {
	case ArbitersAway:
		return "Most of the mesh's steadiest routers are out of reach"
	case ArbitersTooOld:
		return "Too many of the mesh's steadiest routers run a release that cannot confirm the news"
	case ArbitersUnknown:
		return "This router's disk is too old to know which of the mesh's routers " + name + " asks for the news"
	case FollowerOverruled:
		return `After "wick confirm" on a second router, ` + name + " may be serving without the news"
	case FollowerTooOld:
		return name + " may run a release that does not make sure of the news before it serves"
	}
	return "Most of the mesh's steadiest routers have yet to confirm the news"
}
