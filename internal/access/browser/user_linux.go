package browser

import (
	"net/http"
	"net/netip"
	"os"

	"lanternwick.org/wick/internal/stream/sockets"
)

// anotherUsers reports whether a request is known to be another user's. Those can read a
// detour's address in the arguments of a browser that showsOnePage.
func (g *gate) anotherUsers(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // no socket is at the zero address
	s, found := sockets.Find("tcp", from, g.address)
	return found && int(s.User) != os.Geteuid()
}
