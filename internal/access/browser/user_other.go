//go:build !linux

package browser

import "net/http"

func (*gate) anotherUsers(*http.Request) bool { return false }
