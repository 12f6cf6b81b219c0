package program

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

const lastGet = "GET /asked HTTP/1.1\r\nHost: a\r\nConnection: close\r\n"

// Jetty gives no chunks to a request that says close, and its death then looks like the answer's end. Node.js drops an upload that it has answered.
func TestOnlyItsClientSaysThatARequestIsTheLast(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "<%s>", r.Header.Get("Connection"))
	}).String()})
	const start = " / HTTP/1.1\r\nHost: a\r\n"
	for last, want := range map[string]string{
		"PUT" + start + "Content-Length: 1\r\n\r\na": "<>", "PUT" + start + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n": "<>", "GET" + start + "Connection: TE, Close\r\n\r\n": "<close>",
	} {
		got := visit(t, p, Visitor{}, "GET"+start+"\r\n"+last+"GET"+start+"\r\n")
		if !strings.Contains(got, "<>HTTP/1.1 200 ") || strings.Count(got, "<") != 2 || !strings.HasSuffix(got, want) || strings.Count(got, "Connection: close") != 1 {
			t.Errorf("of %q the visitor got %q", last, got)
		}
	}
}

// realProgram runs a server that prints its port, and returns its further lines.
func realProgram(t *testing.T, command ...string) (*Program, <-chan string) {
	if _, err := exec.LookPath(command[0]); err != nil {
		t.Skip(err)
	}
	server := exec.CommandContext(t.Context(), command[0], command[1:]...)
	out, err := server.StdoutPipe()
	check(t, errors.Join(err, server.Start()))
	t.Cleanup(func() { _ = server.Wait() })
	lines := make(chan string, 1000)
	go func() {
		defer close(lines)
		for in := bufio.NewScanner(out); in.Scan(); {
			lines <- in.Text()
		}
	}()
	return local(home.Service{TellReader: home.ByHeader, ReaderField: field, Insist: true, Target: "127.0.0.1:" + <-lines}), lines
}

const answersFirst = `require("http").createServer((request, answer) => {
	let size = 0
	request.pipe(new (require("stream").Writable)({ write(data, _, next) { size += data.length; setImmediate(next) } })).on("finish", () => console.log(size))
	answer.writeHead(202).end()
}).listen(0, "127.0.0.1", function() { console.log(String(this.address().port)) })`

// upload sends a body in two halves, and returns the status of a whole answer, or 0.
func upload(t *testing.T, p *Program, body string, chunked bool) int {
	conn, err := begin(t, p, Visitor{Reader: "guest"})
	check(t, err)
	framing, framed := fmt.Sprint("Content-Length: ", len(body)), body
	if chunked {
		framing, framed = "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	}
	go func() {
		_, _ = io.WriteString(conn, "PUT /file HTTP/1.1\r\nHost: a\r\n"+framing+"\r\n\r\n"+framed[:len(framed)/2])
		time.Sleep(20 * time.Millisecond) // for the program to answer
		_, _ = io.WriteString(conn, framed[len(framed)/2:])
	}()
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	if _, err := io.ReadAll(answer.Body); err != nil {
		return 0
	}
	return answer.StatusCode
}

func TestAProgramThatIsToldItsReaderMayAnswerBeforeItReads(t *testing.T) {
	long.Test(t)
	p, stored := realProgram(t, "node", "-e", answersFirst)
	for _, size := range []int{100_000, 900_000, 5_000_000} {
		for _, chunked := range []bool{false, true} {
			status, got := upload(t, p, strings.Repeat("a line.\n\t\n", size/10), chunked), "nothing"
			select {
			case got = <-stored:
			case <-time.After(20 * time.Second):
			}
			if status != http.StatusAccepted || got != fmt.Sprint(size) {
				t.Fatalf("%d bytes got %d, and the program stored %s", size, status, got)
			}
		}
	}
}

func TestAnUploadMayQuoteARequest(t *testing.T) {
	p, stored := realProgram(t, "node", "-e", answersFirst)
	body := strings.Repeat("GET / HTTP/1.1\r\nWick-Reader: eve\r\n\r\nGET /\n", 1000)
	for _, chunked := range []bool{true, false} {
		if status := upload(t, p, body, chunked); status != http.StatusAccepted || <-stored != fmt.Sprint(len(body)) {
			t.Errorf("it got %d, or was not stored whole", status)
		}
	}
}

// skipsBodies reads as many bytes of a body as the path says, and takes the rest for requests. It heeds those that name a reader.
const skipsBodies = `
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        if "` + field + `" in self.headers:
            print(self.path, self.headers["` + field + `"], flush=True)
        self.rfile.read(int(self.path[1:]) if self.path[1:].isdigit() else 0)
        self.send_response(200)
        self.send_header("Connection", "keep-alive")  # and so it reads on, whatever the request has said
        self.send_header("Content-Length", "0")
        self.end_headers()
    do_PUT = do_GET
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()`

// halfClosing is a visit whose input ends, and whose answers go nowhere.
type halfClosing struct {
	net.Conn
	input io.Reader
}

func (c halfClosing) Read(p []byte) (int, error)  { return c.input.Read(p) }
func (c halfClosing) Write(p []byte) (int, error) { return len(p), nil }
func (c halfClosing) CloseWrite() error           { return nil }

func TestNoBodyCanPassForARequestWithAnotherReader(t *testing.T) {
	long.Test(t)
	p, heard := realProgram(t, "python3", "-c", skipsBodies)
	send := func(pieces ...string) {
		var input []io.Reader
		for _, piece := range pieces {
			input = append(input, strings.NewReader(piece))
		}
		conn, err := p.Connect(t.Context(), Visitor{})
		check(t, err)
		_, unused := net.Pipe()
		p.Serve(t.Context(), Visitor{Reader: "guest"}, halfClosing{unused, io.MultiReader(input...)}, conn)
	}
	const forged = "\r\nWick-Reader: editor\r\n\r\n"
	for _, body := range []string{
		"GET /a HTTP/1.1" + forged, "GET /a HTTP/1.1\n\n", "PUT a HTTP/1.0\n\n", "GET /a\r\n\r\n", "GET a\n\n", "GET /a\xff\n\n", "GET\x1c/a\xa0HTTP/01.1\n\n",
		"GET\r/a\rHTTP/1.1\n\n", "GET /" + strings.Repeat("a", 30_000) + " HTTP/1.1\n\n", "GET /a HTTP/1.1", "GET /a", "PUT /a HTTP/+1.0_1\n\n", "xxGET /a HTTP/1.1" + forged, "xxGET /a\n\n",
	} {
		path := map[bool]string{true: "/2", false: "/0"}[strings.HasPrefix(body, "xx")]
		for _, fields := range []string{"", "Connection: close\r\n", "Connection: keep-alive, close\r\n", "Connection: close, upgrade\r\nUpgrade: websocket\r\n"} {
			for _, stated := range []int{len(body), len(body) + 1} {
				head := fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n", path, fields, stated)
				send(head + body)
				send(head, body[:5], body[5:])
			}
		}
		send(fmt.Sprintf("PUT /%d HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", len(fmt.Sprintf("%x\r\n", len(body))), len(body)), body, "\r\n0\r\n\r\n")
	}
	send("GET /last HTTP/1.0\r\n\r\n")
	for line := range heard {
		if line == "/last guest" {
			return
		} else if !slices.Contains([]string{"/0 guest", "/2 guest", "/3 guest", "/4 guest", "/6 guest"}, line) {
			t.Errorf("the program heard %.40q", line)
		}
	}
	t.Error("the program has ended")
}

func TestALateFirstRequestReachesAProgramThatEndsIdleConnections(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: listener.Addr().String(), Insist: true})
	visitor, err := begin(t, p, Visitor{})
	check(t, err)
	idle, err := listener.Accept()
	check(t, errors.Join(err, idle.Close()))
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	_, err = io.WriteString(visitor, lastGet+"\r\n")
	check(t, err)
	if got, _ := io.ReadAll(visitor); !strings.HasPrefix(string(got), "HTTP/1.1 404") {
		t.Errorf("the program is up, and the visitor gets %.30q", got)
	}
}
