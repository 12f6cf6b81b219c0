package home

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A claim's version is, from the top: one bit, the block's serial, and a generation.
//
// A block's key derives from a seed and the random serial. So a seed finds its
// blocks among the mesh's claims, and no counter has to survive or be shared.
// The bit says that the block may have been unlisted, so that a member who has only the
// phrase or an old backup does not publish it to everyone. It outranks the generation, so
// every claim after a block's first has it, and a notice says if the block is public all the same.
const (
	generationBits = 24
	serialBits     = 39
	unlistedBit    = 1 << (serialBits + generationBits)
)

// The friends whom a router asks for the newest claim may be cut off and out of date themselves.
// So a new claim also leaves room for claims that nobody here has seen.
const (
	// generationsPerDay lets it beat any of an earlier day. A finer clock would identify the machine.
	generationsPerDay = 256
	// takeoverStep lets it beat those that another router signed the same day.
	takeoverStep = 16
)

var firstDay = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// WasUnlisted reports whether a claim's block may be unlisted or may ever have been.
func WasUnlisted(c *claim.Claim) bool { return c.Version()&unlistedBit != 0 }

func firstVersion(serial uint64) uint64 { return serial<<generationBits + 1 }

func serialOf(c *claim.Claim) uint64 { return serialIn(c.Version()) }

func serialIn(version uint64) uint64 { return version &^ unlistedBit >> generationBits }

// versionAfter returns the version of the claim that is to replace the one with version newest.
// That is newest again if no later one exists.
func versionAfter(newest, serial uint64, takeover bool, now time.Time) uint64 {
	step := uint64(1)
	if takeover {
		step = takeoverStep
	}
	const lastDay = 1 << (generationBits - 1) / generationsPerDay // a wrong clock must leave generations to spare
	day := min(max(now.Sub(firstDay)/(24*time.Hour), 0), lastDay)
	today := newest&unlistedBit | serial<<generationBits | uint64(day)*generationsPerDay
	version := max(newest, today)
	return version + min(step, ^version)
}
