package program

import (
	"errors"
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestInsistingLiftsOnlyTheNamedChecks(t *testing.T) {
	const greeting = "220 mail ESMTP Postfix\r\n"
	listener := listen(t, "tcp", "127.0.0.1:0")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			fmt.Fprint(conn, greeting)
			conn.Close()
		}
	}()
	for named, want := range map[string]error{"": nil, "ssh,mail": nil, "pages,tls,ssh,ends,addresses": ErrMailServer} {
		p := local(home.Service{Port: 2525, Target: listener.Addr().String(), Insist: true, InsistOn: named})
		if got, err := visit(t, p, Visitor{}, ""), p.Check(t.Context()); (got == greeting) != (want == nil) || !errors.Is(err, want) {
			t.Errorf("with %q a visitor got %q, and the check gives %v", named, got, err)
		}
	}
}
