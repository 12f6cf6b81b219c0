package main

import "testing"

// The command hostile registers none of a variation's flags, so their defaults do not apply.
func TestAWorkloadOpensWithoutAnyVariation(t *testing.T) {
	if _, err := new(variation).open("../../workloads/small.json"); err != nil {
		t.Error(err)
	}
}
