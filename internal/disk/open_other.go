//go:build !linux

package disk

const anySize = 0
