package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestServeTriesPrivatePagesUnderTheSitesOwnName(t *testing.T) {
	long.Test(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.Host, ".wick") && r.URL.Path == "/server-status" {
			_, _ = io.WriteString(w, "<h1>Apache Server Status for marta.example (via 127.0.0.1)</h1>")
		}
	}))
	defer server.Close()
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	run := func(arguments ...string) error {
		cmd := rootCommand(&app{out: io.Discard, progress: io.Discard})
		cmd.SetArgs(append([]string{"--dir", dir.Path("")}, arguments...))
		return cmd.ExecuteContext(t.Context())
	}
	_ = run("claim", "essays") // written, although no router saves it
	if err := run("serve", "essays", "80", server.URL); err == nil || !strings.Contains(err.Error(), "/server-status") {
		t.Errorf("serving gave %v", err)
	}
}
