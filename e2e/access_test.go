package e2e

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAProxyIsNeverOpenToOtherMachinesWithoutAPassword(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	if _, err := reader.Wick(w.ctx, "set", "proxy", "0.0.0.0:0"); err == nil || !strings.Contains(err.Error(), "proxy_password") {
		t.Errorf("set: %v", err)
	}

	// An earlier release allowed this file.
	path := filepath.Join(reader.Dir, "config.toml")
	config, err := os.ReadFile(path)
	w.check(err)
	w.check(os.WriteFile(path, []byte(strings.Replace(string(config), `proxy = "127.0.0.1:0"`, `proxy = "0.0.0.0:0"`, 1)), 0o600))
	_, _ = reader.Wick(w.ctx, "reload") // it complains
	status, err := reader.Status(w.ctx)
	if err != nil || !strings.HasPrefix(status.Proxy, "127.0.0.1:") || !strings.Contains(strings.Join(status.Problems, ""), "needs a password") {
		t.Errorf("%+v, %v", status, err)
	}

	w.run(reader, "set", "proxy_password", "a long password")
	status, err = reader.Status(w.ctx)
	host, port, _ := net.SplitHostPort(status.Proxy)
	if err != nil || !net.ParseIP(host).IsUnspecified() || len(status.Problems) > 0 {
		t.Fatalf("%+v, %v", status, err)
	}
	for password, want := range map[string]int{"a long password": http.StatusOK, "": http.StatusProxyAuthRequired} {
		proxy := &url.URL{Scheme: "http", User: url.UserPassword("me", password), Host: "127.0.0.1:" + port}
		answer, err := (&http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(proxy)}}).Get("http://" + s.host + "/")
		w.check(err)
		if answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("with %q: %s", password, answer.Status)
		}
	}
}

func TestASiteNeverHearsItsNickname(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	program := w.serveTCP(func(conn tcpConn) {
		if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && request.URL.Path == "/" {
			_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\n")
			_ = request.Write(conn)
		}
	})
	address, err := net.ResolveTCPAddr("tcp", program)
	w.check(err)
	host, err := owner.Host(w.ctx, "library", address)
	w.check(err)
	w.run(owner, "serve", "library", "80", program, "--show-link") // as a site that wanted the nickname would
	w.run(reader, "nickname", "add", "the-bore", host)
	for _, scheme := range []string{"socks5h", "http"} {
		heard, err := reader.Get(w.ctx, scheme, "http://www.the-bore.wick/")
		if err != nil || strings.Contains(string(heard), "bore") || !strings.Contains(string(heard), "Host: www."+host) {
			t.Errorf("through %s: %q, %v", scheme, heard, err)
		}
	}
	stream, err := control.NewClient(reader.Dir).Dial(w.ctx, "tcp", "the-bore.wick", 80) // as the Go package does
	w.check(err)
	defer stream.Close()
	_, _ = io.WriteString(stream, "GET / HTTP/1.1\r\nHost: the-bore.wick\r\n\r\n")
	if heard, err := io.ReadAll(stream); !strings.Contains(string(heard), "Host: "+host) {
		t.Errorf("through the control socket: %q, %v", heard, err)
	}
	if label, _, _ := strings.Cut(host, "."); strings.Contains(reader.Log()+owner.Log(), label) {
		t.Error("the link is in a log")
	}
}

func TestAForwardIsNeverPublished(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	_, secret := w.publishFolder(reader, map[string]string{"index.html": "secret"})
	forwarded := w.forward(owner, secret, "80")
	w.run(owner, "claim", "blog")
	if _, err := owner.Wick(w.ctx, "serve", "blog", "80", forwarded); err == nil || !strings.Contains(err.Error(), "your forwards") {
		t.Errorf("serve: %v", err)
	}
	w.run(owner, "forward", "remove", forwarded)
	w.run(owner, "serve", "blog", "80", forwarded)
	if _, err := owner.Wick(w.ctx, "forward", "add", forwarded, secret+":80"); err == nil || !strings.Contains(err.Error(), "blog publishes") {
		t.Errorf("forward add: %v", err)
	}
}
