package relay

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAHeaderIsBoundedInFieldsAndABodyIsNot(t *testing.T) {
	client, server := tcpPair(t)
	go ServeHTTP(t.Context(), server, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	in, lines := bufio.NewReader(client), strings.Repeat("a:\r\n", 4*maxFields)
	usual := fmt.Sprintf("PUT / HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", strings.Repeat("a:\r\n", maxFields-10), len(lines), lines)
	for i, request := range []string{usual, usual, "GET / HTTP/1.1\r\n" + lines} {
		_, _ = io.WriteString(client, request)
		answer, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatalf("request %d: %v", i, err)
		}
		if answer.Body.Close(); (answer.StatusCode == http.StatusOK) != (request == usual) {
			t.Errorf("request %d: %s", i, answer.Status)
		}
	}
}
