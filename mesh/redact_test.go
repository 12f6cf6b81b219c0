package mesh

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnErrorOfListenHoldsNoLink(t *testing.T) {
	link := claim.BlockKey{1}.MainLink(claim.NetworkNamed("test")).Host()
	_, err := Router{Dir: t.TempDir()}.Listen(t.Context(), "tcp", link+":80")
	if err == nil || strings.Contains(err.Error(), link[:len(link)*2/3]) {
		t.Errorf("got %v", err)
	}
}
