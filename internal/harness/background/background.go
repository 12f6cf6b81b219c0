// Package background makes a test program that imports it give way to other programs, on Linux.
//
// "go test ./..." runs many packages side by side. Simulations take all the processor that they
// can get, and their results do not depend on how much that is. Real routers have deadlines, and
// miss them when they must queue behind ten simulations.
package background
