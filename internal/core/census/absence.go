package census

import (
	"math"
	"time"
)

// A router reckons for what share of the last week it has been off, asleep or alone, so that doors are opened where they last.
// See journal/doors-that-stay-on.md.
const (
	absenceFades = 7 * 24 * time.Hour
	// longestAbsence bounds what one outage, or one leap of the clock, can count for.
	longestAbsence = 24 * time.Hour
)

// Absence is that share, in parts of 65,535. Earlier times count ever less. A new router has none.
type Absence uint16

// Share returns a number from 0 to 1.
func (a Absence) Share() float64 { return float64(a) / math.MaxUint16 }

// towards returns the share after a time that was spent wholly absent (1) or present (0).
func (a Absence) towards(share float64, spent time.Duration) Absence {
	kept := math.Exp(-float64(spent) / float64(absenceFades))
	return Absence(math.Round((share + (a.Share()-share)*kept) * math.MaxUint16))
}

// countAbsence takes the time since the round began, of which the router has been present for a part.
func (m *Memory) countAbsence(unix int64, present time.Duration) {
	if m.CountedAt == 0 {
		return
	}
	passed := time.Duration(min(max(unix-m.CountedAt, 0), int64(longestAbsence/time.Second))) * time.Second
	m.Absence = m.Absence.towards(0, min(present, passed)).towards(1, max(passed-present, 0))
}
