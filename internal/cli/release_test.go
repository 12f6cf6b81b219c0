package cli

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// Until it is restarted, a router of 0.1 cannot read what a newer command writes, and goes on serving what was taken down.
func TestAChangeFailsWhileAnOlderRouterRuns(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	dir, err := home.Create("ada", config.Default())
	if err == nil {
		err = os.MkdirAll(dir.Path("run"), 0o700)
	}
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.Listen("unix", "ada/run/control.sock")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go func() {
		for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
			request, _ := bufio.NewReader(conn).ReadString('\n')
			fmt.Fprintln(conn, either(strings.Contains(request, "reload"), `{"error":{"message":"state.json has format version 2"}}`, `{"status":{"pid":1}}`))
			conn.Close()
		}
	}()
	var said strings.Builder
	a := &app{out: &said, progress: &said, path: "ada"}
	if err := a.apply(t.Context()); err == nil || !strings.Contains(err.Error(), "restart") {
		t.Errorf("the change ended with %v", err)
	}
	status := statusCommand(a)
	status.SetArgs([]string{})
	if err := status.ExecuteContext(t.Context()); !strings.Contains(said.String(), "Another release") {
		t.Errorf("the status is %q, %v", said.String(), err)
	}
}
