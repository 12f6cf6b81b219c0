package runtime

// .ci/overlay adds this file to Go's runtime, and calls its functions from there.
// They change nothing unless WICK_PLAY holds a seed. Such a process has one thread of Go code, and plays one test.

import (
	"internal/stringslite"
	"unsafe"
)

// play is the state of a process that plays a seed.
var play struct {
	on   bool
	seed uint64
	// step changes whenever a bubble's clock advances. Each stream begins anew from it, so a stray draw has no lasting effect.
	steps, step uint64
	// The streams of math/rand, of the scheduler, and of temporary files.
	program, order, names uint64
	onStep                func()
}

// playPatience is how long a goroutine keeps the thread while it computes or waits in the kernel. Only one that waits for another needs so long.
const playPatience = 5e9

// playInit reads the seed, before the runtime has drawn anything or copied the environment.
func playInit() {
	for i := argc + 1; GOOS == "linux" && argv_index(argv, i) != nil; i++ {
		if digits, found := stringslite.CutPrefix(gostringnocopy(argv_index(argv, i)), "WICK_PLAY="); found {
			for _, digit := range digits {
				play.seed = play.seed*10 + uint64(digit-'0')
			}
			play.on = true
			playStep()
			// The maps' hash key and the heap's address come from this.
			startupRand = unsafe.Slice((*byte)(unsafe.Pointer(&playStartup)), 16)
			playStartup = [2]uint64{play.program | 1, play.order | 1}
		}
	}
}

var playStartup [2]uint64

// playNext is SplitMix64.
//
//go:nosplit
func playNext(state *uint64) uint64 {
	*state += 0x9e3779b97f4a7c15
	x := (*state ^ *state>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func playStep() {
	play.steps++
	state := play.seed
	state = playNext(&state) + play.steps
	state = playNext(&state)
	play.step, play.program, play.order = playNext(&state), playNext(&state), playNext(&state)
}

// playing reports whether the caller's draws come from the seed.
//
//go:nosplit
func playing() bool { return play.on && getg().bubble != nil }

// playName names a temporary file. The seed has no part in it, or two runs would meet in one folder. Each name has ten digits.
//
//go:linkname playName os.runtime_rand
func playName() uint64 {
	if !play.on {
		return rand()
	}
	play.names += uint64(nanotime())
	return 1e9 + playNext(&play.names)%3e9
}

// playOrder decides among the ready cases of a select, and among timers that are due together.
//
//go:nosplit
func playOrder() uint32 {
	if play.on {
		return uint32(playNext(&play.order))
	}
	return cheaprand()
}

// playRank gives a pointer its place in a set.
//
//go:linkname playRank
func playRank() uint32 { return playOrder() }

// playFirst reports whether a goroutine that has become ready runs before those that wait.
func playFirst(gp *g) bool { return gp.bubble != nil && playOrder()%4 != 0 }

// playYield follows each change to a file. Other goroutines then sometimes run, as they would on other threads.
//
//go:linkname playYield syscall.playYield
func playYield() {
	if playing() && getg().m.locks == 0 && playOrder()%8 == 0 {
		goyield()
	}
}

// playIdle runs when all of a bubble's goroutines are blocked. Garbage is collected only then, when that cannot change their order.
func playIdle() {
	if gp := getg(); gcController.heapLive.Load() > 2*gcController.heapMarked+32<<20 {
		bubble := gp.bubble
		gp.bubble = nil
		GC()
		gp.bubble = bubble
	}
	getg().m.p.ptr().schedtick = uint32(play.steps) * 61 // whose remainder by 61 gives the global queue its turns
	playStep()
	if play.onStep != nil {
		play.onStep()
	}
}

//go:linkname playOnStep syscall.playOnStep
func playOnStep(f func()) { play.onStep = f }

// playStuck reports whether the system's monitor may take the thread from its goroutine.
func playStuck(now int64) bool {
	if pp := allp[0]; pp.schedtick != playSeen.tick || play.order != playSeen.order {
		playSeen.tick, playSeen.order, playSeen.when = pp.schedtick, play.order, now
	}
	return now-playSeen.when > playPatience
}

var playSeen struct {
	tick  uint32
	order uint64
	when  int64
}
