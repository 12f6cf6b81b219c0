package visits_test

import _ "lanternwick.org/wick/internal/harness/background" // these tests run in virtual time
