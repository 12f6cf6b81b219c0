package daemon

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

func TestNoVisitorReachesTheRoutersOwnPorts(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		proxy := owner.status().Proxy
		check(t, os.WriteFile(owner.dir.Path("config.toml"), fmt.Appendf(nil, "listen = '127.0.0.1:0'\nproxy = '%s'\n", proxy), 0o600))
		host := owner.hold(0, home.Service{Port: 80, Target: proxy})
		if _, err := reader.Dial(t.Context(), "tcp", host, 80); !errors.Is(err, control.ErrRefused) {
			t.Errorf("a visit to the owner's proxy: %v", err)
		}
		if s := owner.status().Blocks[0].Services[0]; s.Trouble != control.GivesAway {
			t.Errorf("the status has %+v", s)
		}
	})
}
