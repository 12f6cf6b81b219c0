package tun

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestWithoutTheInterfaceALinkReachesNoNameServer(t *testing.T) {
	var heard atomic.Bool
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		program, provider := net.Pipe()
		go func() {
			defer provider.Close()
			question := make([]byte, 512)
			if _, err := provider.Read(question); err == nil && bytes.Contains(question, []byte(unlisted.Host()[:63])) {
				heard.Store(true)
			}
		}()
		return program, nil
	}}
	_, _ = resolver.LookupHost(t.Context(), unlisted.Host())
	var breach error
	if heard.Load() {
		breach = errors.New("the name server has heard the link")
	}
	knownbug.Expect(t, "link-reaches-a-name-server", breach)
}
