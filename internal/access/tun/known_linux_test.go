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
	if err := lookUpAtProvider(t, unlisted.Host()); err != nil {
		t.Error(err)
	}
}

func TestALinkOfAnEarlierReleaseReachesNoNameServer(t *testing.T) {
	knownbug.Expect(t, "old-link-reaches-a-name-server", lookUpAtProvider(t, unlisted.ShortHost()))
}

// lookUpAtProvider fails if a name server hears the secret of the unlisted site.
func lookUpAtProvider(t *testing.T, host string) error {
	var heard atomic.Bool
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		program, provider := net.Pipe()
		go func() {
			defer provider.Close()
			question := make([]byte, 512)
			if _, err := provider.Read(question); err == nil && bytes.Contains(question, []byte(host[:63])) {
				heard.Store(true)
			}
		}()
		return program, nil
	}}
	_, _ = resolver.LookupHost(t.Context(), host)
	if heard.Load() {
		return errors.New("the name server has heard the link")
	}
	return nil
}
