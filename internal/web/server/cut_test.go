package server

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAnAnswerThatIsShorterThanItSaysEndsInAReset(t *testing.T) {
	for method, cut := range map[string]bool{http.MethodGet: true, http.MethodHead: false} {
		client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "9")
			_, _ = io.WriteString(w, "half")
		})
		_, _ = io.WriteString(client, method+" / HTTP/1.0\r\n\r\n")
		if got, err := io.ReadAll(client); (err != nil) != cut || strings.HasSuffix(string(got), "half") != cut {
			t.Errorf("%s got %q and %v", method, got, err)
		}
	}
}
