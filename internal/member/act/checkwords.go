package act

import (
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

// CheckWords returns what a router's member compares with the friend who has a key.
func CheckWords(dir *home.Dir, friend home.Key) string {
	return phrase.CheckWords(node.TunnelKey(dir.Secret()).Public(), friend)
}
