//go:build !unix

package e2e

import "os"

var failures = map[string]os.Signal{"dies": os.Kill}
