// Package slowlines has the tests of package node on lines that are slow, full or lossy.
// Together with the others, they would pass Go's time limit on two cores.
package slowlines

import _ "lanternwick.org/wick/internal/harness/background" // these tests run in virtual time
