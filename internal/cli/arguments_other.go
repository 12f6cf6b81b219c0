//go:build !linux

package cli

func hideLinks() {}
