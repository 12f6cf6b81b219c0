package route

import "time"

// Limits of the protocol.
const (
	MaxFriends = 32
	MaxDoors   = 16_000
	MaxCost    = 40

	// MaxID bounds the numbers by which a router refers to its doors.
	MaxID = 1 << 14
)

const (
	// What friends are told changes only once per tick, for all doors alike.
	tickPeriod = 20 * time.Millisecond

	// sweepPeriod paces the slow housekeeping, and bounds the wait to catch up.
	sweepPeriod = 30 * time.Second

	// catchUpGrace is the moment that other friends get; see checkCaughtUp.
	catchUpGrace = 500 * time.Millisecond
)

// A metric that differs by no more than this from the advertised one is not sent.
const (
	improvementSlack = 4
	worseningSlack   = 12
)

// The waits of a repair.
const (
	firstPatience = time.Second // see door.patience
	maxPatience   = 15 * time.Second
	relapsePeriod = 20 * time.Second
	maxRelapses   = 4
	maxLingering  = 2 * time.Second
	repairLimit   = 5 * time.Second // or the patience, if that is longer

	// After doubtAfter relapses, a route that is doubtAbove longer than the best
	// ever heard waits for firstDoubt, which doubles with each further relapse.
	doubtAfter = 2
	doubtAbove = 16
	firstDoubt = time.Second

	// Where no friend answers a retraction within this, one relapse brings the longest doubt.
	slowAnswer = 750 * time.Millisecond
)

// Links, and each friend's routes, collect demerits, which halve at each sweep.
// With too many they are unsteady, and used last.
const (
	lossDemerit   = 16 // a route stopped being feasible
	outageDemerit = 24
	unsteadyAt    = 48
	maxDemerits   = 4*unsteadyAt - 1 // so two quiet sweeps forgive anything
)

// The room in a table; see room.go.
const (
	leastRoom    = 1536 // also the strangers that a friend may bring at once
	roomPercent  = 175  // of the doors that are remembered
	strangerGap  = 5 * time.Second
	evictionCost = 3 // a stranger that pushes out another door counts as this many more
)

// Bounds on the hashing that one friend can cause; see token.go.
const (
	hashGap      = 4 * time.Microsecond
	hashBurst    = 1 << 25
	nearTokens   = 128  // hashing up to this far is not rationed
	recordHashes = 1500 // take as long as checking a record's signatures
)
