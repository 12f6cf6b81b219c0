package route

import "time"

// Limits of the protocol.
const (
	MaxFriends = 32
	MaxBlocks  = 250_000
	MaxDoors   = 25_000
	MaxCost    = 40

	// MaxID bounds the numbers by which a router refers to its blocks.
	MaxID = 280_000

	// A sender stops naming blocks when this many names are not yet credited.
	// The upper half is kept for new beacons of established blocks.
	nameWindow    = 2048
	renewalWindow = 4096
	creditBatch   = 256

	// This many new blocks are no flood, and need not wait for a healed split's beacons and metrics.
	fewNovelties = 128
)

// What friends are told changes only once per tick, for all blocks alike.
const tickPeriod = 20 * time.Millisecond

// A metric that differs by no more than this from the advertised one is not sent.
const (
	improvementSlack = 4
	worseningSlack   = 12
)

// The waits of a repair.
const (
	firstPatience = time.Second // see block.patience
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

// Other timers.
const (
	pullTimeout = 2 * time.Second // then another friend is asked too
	sweepPeriod = 30 * time.Second

	// See checkCaughtUp.
	catchUpGrace = time.Second
	catchUpQuiet = 500 * time.Millisecond
	catchUpLimit = 30 * time.Second
)

// Links, and each friend's routes, collect demerits, which halve at each sweep.
// With too many they are unsteady, and used last.
const (
	tokenDemerit  = 1  // a route got better
	lossDemerit   = 16 // a route stopped being feasible
	outageDemerit = 24
	unsteadyAt    = 48
	maxDemerits   = 4*unsteadyAt - 1 // so two quiet sweeps forgive anything
)

// Bounds on the work that one friend can cause.
const (
	maxPulls      = 256 // records asked for or waiting to be verified
	maxDeferrals  = 5   // times that a pull waits pullTimeout for another friend
	checksPerTick = 32  // records verified in one call, about 3 ms
	forgeryCost   = 16  // a forged record uses the allowance of this many
	nearTokens    = 128 // hashing up to this far is not rationed
)

// Verifying that takes longer than briskCheck a record is followed by a rest of
// restFactor times the excess.
const (
	briskCheck = 250 * time.Microsecond
	restFactor = 3
	maxRest    = time.Second
)

// Allowances per friend.
var (
	noveltyRate = rate{every: 5 * time.Millisecond, burst: 65_536}  // new blocks, and beacons of restless ones
	renewalRate = rate{every: 2 * time.Millisecond, burst: 32_768}  // beacons of established blocks
	pushRate    = rate{every: 10 * time.Millisecond, burst: 64}     // records we send unasked
	claimRate   = rate{every: 100 * time.Millisecond, burst: 512}   // new claims that go ahead of all else, each way
	hashRate    = rate{every: 4 * time.Microsecond, burst: 1 << 24} // hashes for far or unsteady routes, each way
)

// Each new beacon heats its block, which cools in real time. A block is
// established while its heat is at most calmHeat. In seconds.
const (
	beaconHeat  = 20
	calmHeat    = 100
	newbornHeat = calmHeat + 60
	maxHeat     = 2 * calmHeat
)

// rate allows burst events at once, and after that one in every period.
type rate struct {
	every time.Duration
	burst int
}

// allowance is a token bucket, kept as the time at which it is full again.
type allowance time.Duration

func (a allowance) left(now time.Duration, r rate) bool {
	return time.Duration(a)-now < r.every*time.Duration(r.burst)
}

func (a *allowance) spend(now time.Duration, r rate, n int) {
	*a = allowance(max(time.Duration(*a), now) + r.every*time.Duration(n))
}

func (a *allowance) take(now time.Duration, r rate) bool {
	ok := a.left(now, r)
	if ok {
		a.spend(now, r, 1)
	}
	return ok
}
