//go:build !unix

package cli

import "os"

// endOutput lets the program that reads a file see its end.
func endOutput(out, _ *os.File) { _ = out.Close() }
