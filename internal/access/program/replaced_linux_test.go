package program

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestAProgramThatTakesAWebServersPlaceHasNothingEdited(t *testing.T) {
	web, link := listen(t, "tcp", "127.0.0.2:0"), claim.BlockKey{1}.MainLink(claim.Network{})
	go func() { _ = http.Serve(web, http.NotFoundHandler()) }()
	p, request := local(home.Service{Port: 81, Target: web.Addr().String()}), "GET / HTTP/1.0\r\nHost: "+link.Host()+"\r\n\r\n"
	if got := visit(t, p, Visitor{Link: link}, request); !strings.Contains(got, "404") {
		t.Fatalf("the visitor got %q", got)
	}
	check(t, web.Close())
	echo := listen(t, "tcp", web.Addr().String())
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			go func() { _, _ = io.CopyN(conn, conn, 50); conn.Close() }()
		}
	}()
	if got := visit(t, p, Visitor{Link: link}, request); got != "" || !p.HasResetWeb() {
		t.Errorf("the echo gave %q", got)
	}
}
