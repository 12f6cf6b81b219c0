package census

import (
	"math"

	"lanternwick.org/wick/internal/core/claim"
)

// A door that starts near the highest metric is heard of only nearby, so whoever makes use of it shows where it is.
// Any limit would be such an edge too. So beyond usualMetric, a door's chance halves with every halvingMetric.
const usualMetric, halvingMetric = claim.MaxMetric / 2, 96

// WidelyKnown reports whether a door at some distance may be used where others see that. The draw must be secret.
func WidelyKnown(distance int, draw func() uint64) bool {
	return distance <= usualMetric || float64(draw()) < math.Exp2(64-float64(distance-usualMetric)/halvingMetric)
}
