package e2e

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func film(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// A cinema is a site with a program at each of its holders, which were set up by hand.
type cinema struct {
	*world
	holders localmesh.Mesh
	reader  *localmesh.Router
	host    string

	mu     sync.Mutex
	visits []int // the holder of each request
}

// A showing is one request at a cinema's program. Turn counts the requests before it, at all holders.
type showing struct {
	tcpConn
	request *http.Request
	turn    int
}

const half = 150 << 10

func newCinema(t testing.TB, holders int, show func(showing)) *cinema {
	w, first, reader := newRing(t, 8)
	c := &cinema{world: w, holders: w.mesh[:holders], reader: reader, host: w.run(first, "claim", "library")}
	for i, holder := range c.holders {
		if i > 0 {
			w.copyBlocks(first, holder)
		}
		w.run(holder, "serve", "library", "80", w.serveTCP(func(conn tcpConn) {
			for in := bufio.NewReader(conn); ; {
				r, err := http.ReadRequest(in)
				if err != nil || !strings.HasPrefix(r.URL.Path, "/film") { // the router looks for private pages
					_, _ = io.WriteString(conn, "HTTP/1.0 404 Not Found\r\n\r\n")
					return
				}
				c.mu.Lock()
				turn := len(c.visits)
				c.visits = append(c.visits, i)
				c.mu.Unlock()
				show(showing{conn, r, turn})
			}
		}))
		w.check(holder.AwaitReachable(w.ctx, c.host))
	}
	return c
}

// asked returns the holder of each request so far.
func (c *cinema) asked() (holders localmesh.Mesh) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range c.visits {
		holders = append(holders, c.holders[i])
	}
	return holders
}

func (c *cinema) wasAsked(times int) {
	c.Helper()
	asked := c.asked()
	if len(asked) != times || len(asked) > 1 && slices.Contains(asked[1:], asked[0]) {
		c.Errorf("the programs had these requests, and not %d at different holders: %v", times, c.visits)
	}
}

// A viewer is a client's connection.
type viewer struct {
	*world
	tcpConn
	in *bufio.Reader
}

func (w *world) view(reader *localmesh.Router, host string) *viewer {
	return w.viewAt(w.forward(reader, host, "80"))
}

func (w *world) viewAt(address string) *viewer {
	conn := w.dial(address)
	return &viewer{w, conn, bufio.NewReader(conn)}
}

func (v *viewer) say(text string) {
	_, err := io.WriteString(v, text)
	v.check(err)
}

func (v *viewer) ask(path string) { v.say("GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n") }

// begin reads so many bytes of the next answer's body, and returns a function that reads all of it.
func (v *viewer) begin(n int) func() ([]byte, error) {
	v.Helper()
	answer, err := http.ReadResponse(v.in, nil) //nolint:bodyclose // the connection is closed
	v.check(err)
	start := make([]byte, n)
	_, err = io.ReadFull(answer.Body, start)
	v.check(err)
	return func() ([]byte, error) { return io.ReadAll(io.MultiReader(bytes.NewReader(start), answer.Body)) }
}

func (v *viewer) gets(want []byte, rest func() ([]byte, error)) {
	v.Helper()
	if got, err := rest(); err != nil || !bytes.Equal(got, want) {
		v.Errorf("the reader has %d of %d bytes, and %v", len(got), len(want), err)
	}
}

// breaks expects a reset behind nothing but right bytes, and returns how long after the fault that came.
func (v *viewer) breaks(want []byte, rest func() ([]byte, error), fault func()) time.Duration {
	v.Helper()
	begun := time.Now()
	var faulting sync.WaitGroup
	defer faulting.Wait()
	faulting.Go(fault)
	got, err := rest()
	if !errors.Is(err, syscall.ECONNRESET) || !bytes.HasPrefix(want, got) || len(got) == len(want) {
		v.Errorf("the reader has %d of %d bytes, and %v", len(got), len(want), err)
	}
	return time.Since(begun)
}

// framings write an answer in two parts, of which the first ends in the middle of its body.
var framings = map[string]func(fields string, body []byte) (start, rest string){
	"a length": func(fields string, body []byte) (string, string) {
		return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", fields, len(body), body[:half]), string(body[half:])
	},
	"chunks": func(fields string, body []byte) (string, string) {
		return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", fields, half, body[:half]),
			fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body)-half, body[half:])
	},
	"no length": func(fields string, body []byte) (string, string) {
		return fmt.Sprintf("HTTP/1.1 200 OK\r\n%s\r\n%s", fields, body[:half]), string(body[half:])
	},
}

// play writes an answer, and waits in its middle for a channel, unless that is nil.
func (s showing) play(framing, fields string, body []byte, interval <-chan struct{}) {
	start, rest := framings[framing](fields, body)
	_, _ = io.WriteString(s, start)
	if interval != nil {
		<-interval
	}
	_, _ = io.WriteString(s, rest)
	if framing == "no length" {
		_ = s.Close()
	}
}

// atTurn returns the interval for the request of one turn only.
func (s showing) atTurn(turn int, interval <-chan struct{}) <-chan struct{} {
	if s.turn != turn {
		return nil
	}
	return interval
}

func cutOff(r *localmesh.Router, d time.Duration) {
	process := inMemory(r) // a test that fails may end it first
	process.CutOff(true)
	time.AfterFunc(d, func() { process.CutOff(false) })
}

var losses = map[string]func(*world, *localmesh.Router){
	"dies":       func(_ *world, r *localmesh.Router) { r.Kill() },
	"is cut off": func(_ *world, r *localmesh.Router) { inMemory(r).CutOff(true) },
	"stops":      func(w *world, r *localmesh.Router) { w.check(r.Signal(syscall.SIGTERM)) },
	"restarts":   func(w *world, r *localmesh.Router) { r.Kill(); w.check(r.Start(w.ctx)) },
}

func inVirtualTimeAs(t *testing.T, name string, test func(t testing.TB)) {
	t.Run(name, func(t *testing.T) { inVirtualTime(t, test) })
}

func TestAnotherHolderFinishesTheSameAnswer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	body := film(1, 2*half)
	for framing := range framings {
		for loss, lose := range losses {
			inVirtualTimeAs(t, framing+", its holder "+loss, func(t testing.TB) {
				c := newCinema(t, 2, func(s showing) {
					s.play(framing, fmt.Sprintf("Date: %d\r\nKeep-Alive: max=%d\r\n", s.turn, 100-s.turn), body, s.atTurn(0, t.Context().Done()))
				})
				v := c.view(c.reader, c.host)
				v.ask("/film")
				rest := v.begin(half)
				lost := time.Now()
				lose(c.world, c.asked()[0])
				v.gets(body, rest)
				c.wasAsked(2)
				if time.Since(lost) > repairPromise {
					t.Errorf("it took %v", time.Since(lost))
				}
			})
		}
	}
}

func TestAnAnswerIsTakenOverByEveryWayIn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, way := range []string{"http", "socks5h", "the control socket"} {
		inVirtualTimeAs(t, way, func(t testing.TB) {
			body := film(1, 2*half)
			c := newCinema(t, 2, func(s showing) { s.play("a length", "", body, s.atTurn(0, t.Context().Done())) })
			client := c.reader.Browser(way)
			if way == "the control socket" {
				client = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
					return c.reader.Dial(ctx, "tcp", c.host, 80)
				}}}
			}
			defer client.CloseIdleConnections()
			answer, err := client.Get("http://" + c.host + "/film")
			c.check(err)
			defer answer.Body.Close()
			time.Sleep(time.Second)
			c.asked()[0].Kill()
			if got, err := io.ReadAll(answer.Body); err != nil || !bytes.Equal(got, body) {
				t.Errorf("the reader has %d bytes and %v", len(got), err)
			}
		})
	}
}

func TestAKeptConnectionPaysForOneHandshake(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		c := newCinema(t, 1, func(s showing) { _, _ = io.WriteString(s, "HTTP/1.1 204 Done\r\n\r\n") })
		before := c.status(c.holders[0]).Counters.Accepted
		v := c.view(c.reader, c.host)
		for _, method := range []string{"GET", "POST", "GET", "POST"} {
			v.say(method + " /film HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n")
			v.gets(nil, v.begin(0))
		}
		if streams := c.status(c.holders[0]).Counters.Accepted - before; streams != 1 {
			t.Errorf("it took %d streams", streams)
		}
	})
}

func TestAReaderThatIsAWholeWindowBehindIsTakenOver(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body := film(1, 14<<20)
		c := newCinema(t, 2, func(s showing) { s.play("a length", "", body, nil) })
		v := c.view(c.reader, c.host)
		v.ask("/film")
		rest := v.begin(half)
		time.Sleep(20 * time.Second)
		c.asked()[0].Kill()
		time.Sleep(40 * time.Second)
		v.gets(body, rest)
		c.wasAsked(2)
	})
}

func TestADifferenceThatShowsLateDoesNotPutOffTheReset(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body, began := film(1, 2*half), make(chan time.Time, 1)
		c := newCinema(t, 2, func(s showing) {
			if s.turn == 0 {
				s.play("a length", "", body, t.Context().Done())
				return
			}
			start, _ := framings["a length"]("", film(2, 2*half))
			began <- time.Now()
			for piece := range slices.Chunk([]byte(start), half/6) {
				_, _ = s.Write(piece)
				time.Sleep(time.Second)
			}
		})
		v := c.view(c.reader, c.host)
		v.ask("/film")
		v.breaks(body, v.begin(half), func() { inMemory(c.asked()[0]).CutOff(true) })
		if took := time.Since(<-began); took < 9*time.Second || took > 10*time.Second {
			t.Errorf("the reset came %v after the other answer began", took)
		}
	})
}

func TestLaterAndPipelinedRequestsAreTakenOverToo(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body := film(1, 2*half)
		c := newCinema(t, 2, func(s showing) {
			if s.request.URL.Path == "/film/silent" && s.turn == 1 {
				<-t.Context().Done()
			}
			s.play("a length", "", body, nil)
		})
		v := c.view(c.reader, c.host)
		v.say("POST /film HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n")
		v.gets(body, v.begin(0))
		v.ask("/film/silent")
		v.ask("/film")
		time.Sleep(2 * time.Second)
		own := c.asked()[0]
		own.Kill()
		v.gets(body, v.begin(0))
		v.gets(body, v.begin(0))

		c.check(own.Start(c.ctx))
		c.check(own.AwaitReachable(c.ctx, c.host))
		c.asked()[2].Kill()
		time.Sleep(40 * time.Second) // an idle connection asks for nothing
		v.ask("/film")
		v.gets(body, v.begin(0))
		if asked := c.asked(); len(asked) != 5 || asked[2] == own || asked[4] != own {
			t.Errorf("the programs had these requests: %v", c.visits)
		}
	})
}

func TestAnAnswerThatDiffersIsNeverJoined(t *testing.T) {
	long.Test(t)
	t.Parallel()
	body := film(1, 2*half)
	lastByte := slices.Clone(body)
	lastByte[half-1]++
	for name, other := range map[string]struct {
		fields   string
		body     []byte
		patience time.Duration // since its holder's loss, at least
	}{
		"another field":     {"ETag: 1\r\nServer: b\r\n", body, 9 * time.Second},
		"another last byte": {"ETag: 1\r\n", lastByte, 9 * time.Second},
		"another length":    {"ETag: 1\r\n", body[:half+1], 9 * time.Second},
		"another version":   {"ETag: 2\r\n", body, 24 * time.Second},
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			c := newCinema(t, 2, func(s showing) {
				if s.turn == 0 {
					s.play("a length", "ETag: 1\r\n", body, t.Context().Done())
				} else {
					s.play("a length", other.fields, other.body, nil)
				}
			})
			v := c.view(c.reader, c.host)
			v.ask("/film")
			rest := v.begin(half)
			if took := v.breaks(body, rest, c.asked()[0].Kill); took < other.patience || took > other.patience+5*time.Second {
				t.Errorf("it took %v", took)
			}
			c.wasAsked(2)
		})
	}
}

// outlastsACut cuts off the holder of a request in the middle of its answer. Any other holder gives another film.
func outlastsACut(t testing.TB, holders int, request string, cut time.Duration) (c *cinema, err error) {
	body, interval := film(1, 2*half), make(chan struct{})
	c = newCinema(t, holders, func(s showing) { s.play("a length", "", film(byte(1+s.turn), 2*half), s.atTurn(0, interval)) })
	v := c.view(c.reader, c.host)
	v.say(request + "Host: a\r\n\r\n")
	rest := v.begin(half)
	cutOff(c.asked()[0], cut)
	close(interval)
	got, err := rest()
	if !bytes.HasPrefix(body, got) || err == nil && len(got) != len(body) {
		t.Errorf("the reader has %d wrong bytes", len(got))
	}
	return c, err
}

func TestAnAnswerWaitsForItsOwnHolder(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, wait := range map[string]struct {
		holders int
		request string
		cut     time.Duration
		asked   int
	}{
		"which was only changing paths": {2, "GET /film HTTP/1.1\r\n", 6 * time.Second, 2},
		"which is the only one":         {1, "GET /film HTTP/1.1\r\n", 2 * time.Minute, 1},
		"after a POST":                  {2, "POST /film HTTP/1.1\r\nContent-Length: 0\r\n", 2 * time.Minute, 1},
		"after a wish to upgrade":       {2, "GET /film HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n", time.Minute, 1},
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			c, err := outlastsACut(t, wait.holders, wait.request, wait.cut)
			c.check(err)
			c.wasAsked(wait.asked)
		})
	}
}

func TestADownloadOutlastsALongSilenceThoughTheOtherAnswerDiffers(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) { _, breach = outlastsACut(t, 2, "GET /film HTTP/1.1\r\n", 44*time.Second) })
	knownbug.Expect(t, "other-holder-resets-an-answer", breach)
}

// secondOutage cuts a download's holder off twice. The first outage uses up the one request that the other program may get.
func secondOutage(t testing.TB, length time.Duration) (c *cinema, v *viewer, body []byte, rest func() ([]byte, error)) {
	body, interval, retryEnded := film(1, 2*half), make(chan struct{}), make(chan error, 1)
	c = newCinema(t, 2, func(s showing) {
		if s.turn > 0 { // it is slow
			_, err := io.Copy(io.Discard, s)
			retryEnded <- err
			return
		}
		s.play("a length", "", film(1, 2*half), interval)
	})
	v = c.view(c.reader, c.host)
	v.ask("/film")
	rest = v.begin(half)
	cutOff(c.asked()[0], 8*time.Second)
	time.Sleep(20 * time.Second)
	c.wasAsked(2)
	if len(retryEnded) == 0 || <-retryEnded == nil { // a program that is stalled may cut its answer short with an orderly end
		t.Error("the retry was not reset when the first holder returned")
	}
	cutOff(c.asked()[0], length)
	close(interval)
	return c, v, body, rest
}

func TestASecondOutageAtAProgramIsOutlastedOrSoonBreaks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, second := range []time.Duration{15 * time.Second, time.Hour} {
		inVirtualTimeAs(t, second.String(), func(t testing.TB) {
			c, v, body, rest := secondOutage(t, second)
			if second < repairPromise {
				v.gets(body, rest)
			} else if took := v.breaks(body, rest, func() {}); took > repairPromise {
				t.Errorf("it took %v", took)
			}
			c.wasAsked(2)
		})
	}
}

func TestADownloadFromAProgramOutlastsALongSecondOutage(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		c, _, body, rest := secondOutage(t, 44*time.Second)
		var got []byte
		if got, breach = rest(); !bytes.HasPrefix(body, got) || breach == nil && len(got) != len(body) {
			t.Errorf("the reader has %d wrong bytes", len(got))
		}
		c.wasAsked(2)
	})
	knownbug.Expect(t, "second-outage-resets-an-answer", breach)
}

func TestAFeedEndsSoonAfterItsHolderIsLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	feed := film(1, 1<<20)
	for kind, asked := range map[string]int{"text/event-stream": 1, "application/x-ndjson": 2} {
		for _, loss := range []string{"stops", "dies"} {
			inVirtualTimeAs(t, kind+", its holder "+loss, func(t testing.TB) {
				var playing atomic.Int32
				c := newCinema(t, 2, func(s showing) {
					playing.Add(1)
					defer playing.Add(-1)
					_, err := fmt.Fprintf(s, "HTTP/1.1 200 OK\r\nContent-Type: %s\r\n\r\n", kind)
					for sent := 0; err == nil; time.Sleep(time.Second) {
						_, err = s.Write(feed[sent:][:2<<10])
						sent += 2 << 10
					}
				})
				v := c.view(c.reader, c.host)
				v.ask("/film")
				rest := v.begin(120 << 10)
				limit := repairPromise
				if asked == 1 && loss == "stops" {
					limit = time.Second
				}
				if took := v.breaks(feed, rest, func() { losses[loss](c.world, c.asked()[0]) }); took > limit {
					t.Errorf("it took %v", took)
				}
				c.wasAsked(asked)
				if time.Sleep(5 * time.Second); playing.Load() > 0 { // a program finds out at its next write, and then sleeps once more
					t.Errorf("%d programs still send the feed", playing.Load())
				}
			})
		}
	}
}

func TestADownloadThatStatesItsLengthMayTakeLongToCatchUp(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body := film(1, 2*half)
		c := newCinema(t, 2, func(s showing) {
			start, rest := framings["a length"]("", body)
			for piece := range slices.Chunk([]byte(start), 3<<10) {
				_, _ = s.Write(piece)
				time.Sleep(time.Duration(s.turn) * time.Second)
			}
			if s.turn > 0 {
				_, _ = io.WriteString(s, rest)
			}
		})
		v := c.view(c.reader, c.host)
		v.ask("/film")
		rest := v.begin(half)
		c.check(c.asked()[0].Signal(syscall.SIGTERM))
		v.gets(body, rest)
	})
}

func TestAnAnswerBreaksSoonIfItsOnlyHolderStops(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, loss := range []string{"stops", "restarts"} {
		inVirtualTimeAs(t, loss, func(t testing.TB) {
			body := film(1, 2*half)
			c := newCinema(t, 1, func(s showing) { s.play("a length", "", body, t.Context().Done()) })
			v := c.view(c.reader, c.host)
			v.ask("/film")
			rest := v.begin(half)
			if took := v.breaks(body, rest, func() { losses[loss](c.world, c.holders[0]) }); took > 15*time.Second {
				t.Errorf("it took %v", took)
			}
			c.wasAsked(1)
		})
	}
}

// A reset would make a program drop the end of the answer, if that is still in its buffer.
func TestARestartSendsNoResetBehindAWholeAnswer(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		body := film(1, 2*half)
		c := newCinema(t, 2, func(s showing) { s.play("a length", "", body, nil) })
		v := c.view(c.reader, c.host)
		v.ask("/film")
		v.gets(body, v.begin(0))
		losses["restarts"](c.world, c.asked()[0])
		if _, err := v.in.ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("behind a whole answer, the reader has %v", err)
		}
		c.wasAsked(1)
	})
}

func TestARequestDoesNotLeaveAnUploadBehindThatWasAnsweredEarly(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for size, moves := range map[int]bool{100: true, 200 << 10: false} {
		inVirtualTimeAs(t, fmt.Sprint(size), func(t testing.TB) {
			c := newCinema(t, 2, func(s showing) {
				_, _ = io.WriteString(s, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
				_, _ = io.Copy(io.Discard, s.request.Body)
			})
			v := c.view(c.reader, c.host)
			v.say(fmt.Sprintf("PUT /film HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", size, film(1, size)))
			v.gets(nil, v.begin(0))
			time.Sleep(5 * time.Second)
			cutOff(c.asked()[0], 40*time.Second)
			v.ask("/film")
			v.gets(nil, v.begin(0))
			if asked := c.asked(); len(asked) != 2 || (asked[1] != asked[0]) != moves {
				t.Errorf("the programs had these requests: %v", c.visits)
			}
		})
	}
}

// A library is a folder with a large file, at a first holder and its followers, which all have slow lines.
type library struct {
	*essays
	holders localmesh.Mesh
	reader  *localmesh.Router
	body    []byte
}

func newLibrary(t testing.TB, holders, size int) *library {
	w, first, reader := newRing(t, 8)
	l := &library{essays: w.publishEssays(first), holders: w.mesh[:holders], reader: reader, body: film(1, size)}
	l.check(os.WriteFile(filepath.Join(l.folder, "film.bin"), l.body, 0o600))
	for _, follower := range l.holders[1:] {
		l.invite(first, follower)
	}
	if holders > 1 {
		l.inStep(first, l.holders[1:]...)
	}
	for _, holder := range l.holders {
		l.run(holder, "set", "limit_mbit", "1")
	}
	return l
}

// downloadFrom tries until a download has begun at that holder.
func (l *library) downloadFrom(holder *localmesh.Router) (*viewer, func() ([]byte, error)) {
	l.Helper()
	const start = 200 << 10
	surplus := func() int {
		counters := l.status(holder).Counters
		return int(counters.SentBytes) - int(counters.ReceivedBytes)
	}
	// Each try needs a forward of its own, to be a new visit. Commands that run side by side share their wait for a friend.
	var forwards [12]string
	for try := 0; ; try++ {
		if try%len(forwards) == 0 {
			var adding sync.WaitGroup
			for i := range forwards {
				adding.Go(func() { forwards[i] = l.forward(l.reader, l.main, "80") })
			}
			adding.Wait()
		}
		before := surplus()
		v := l.viewAt(forwards[try%len(forwards)])
		v.ask("/film.bin")
		if rest := v.begin(start); surplus() > before+start/2 {
			return v, rest
		}
		v.Close()
		time.Sleep(time.Second)
	}
}

func TestADownloadFromAFolderMovesAsOftenAsNeeded(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		l := newLibrary(t, 2, 12<<20)
		v, rest := l.downloadFrom(l.holders[0])
		go func() {
			for turn := range 3 {
				cutOff(l.holders[turn%2], 20*time.Second)
				time.Sleep(35 * time.Second)
			}
		}()
		v.in.Reset(io.MultiReader(bytes.NewReader(slices.Clone(buffered(v.in))), impatient{v}))
		v.gets(l.body, rest)
	})
}

func buffered(in *bufio.Reader) []byte {
	data, _ := in.Peek(in.Buffered())
	return data
}

// impatient fails before a holder that is cut off is back.
type impatient struct{ tcpConn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(15 * time.Second))
	return c.tcpConn.Read(p)
}

func TestADownloadFromAFolderOutlastsTheRestartOfItsOnlyHolder(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		l := newLibrary(t, 1, 2<<20)
		v, rest := l.downloadFrom(l.holders[0])
		losses["restarts"](l.world, l.holders[0])
		v.gets(l.body, rest)
	})
}

func TestATakeoverThatIsUnderWayOutlastsARetirement(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second} {
		inVirtualTimeAs(t, delay.String(), func(t testing.TB) {
			l := newLibrary(t, 3, 2<<20)
			v, rest := l.downloadFrom(l.holders[1])
			l.holders[1].Kill()
			time.Sleep(delay)
			l.run(l.holders[0], "holder", "remove", "essays", l.holders[2].Name)
			v.gets(l.body, rest)
		})
	}
}

func TestAReaderWaitsForAFollowerThatIsBusyCopying(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		l := newLibrary(t, 2, 2<<20) // shorter than the copy's pieces, or links would finish those first
		l.put("larger.bin", string(film(2, 20<<20)))
		time.Sleep(20 * time.Second)
		v, rest := l.downloadFrom(l.holders[0])
		if left := l.status(l.holders[1]).Follows[0].BytesLeft; left < 5<<20 {
			t.Fatalf("the follower has only %d bytes left to copy", left)
		}
		losses["stops"](l.world, l.holders[0])
		v.gets(l.body, rest)
	})
}

// converse starts a conversation in datagrams at the first of two holders. It returns what tells of its end, and a function that has a holder serve it.
func converse(t testing.TB) (c *cinema, ended <-chan error, serve func(*localmesh.Router)) {
	c = newCinema(t, 2, func(showing) {})
	serve = func(holder *localmesh.Router) {
		listener, err := inMemory(holder).Daemon.Listen(c.ctx, "udp", "library", 53)
		c.check(err)
		go func() {
			for visit, err := listener.Accept(); err == nil; visit, err = listener.Accept() {
				go io.Copy(visit, visit) //nolint:errcheck // it ends with its router
			}
		}()
	}
	serve(c.holders[0])
	stream, err := inMemory(c.reader).Daemon.Dial(c.ctx, "udp", c.host, 53)
	c.check(err)
	t.Cleanup(stream.Abort)
	datagrams, end := control.Datagrams(stream), make(chan error, 1)
	_, _ = datagrams.Write([]byte("?"))
	_, err = datagrams.Read(make([]byte, 100))
	c.check(err)
	go func() {
		_, err := datagrams.Read(make([]byte, 100))
		end <- err
	}()
	return c, end, serve
}

func TestAStreamOfDatagramsEndsWhenOnlyAnotherHolderAnswers(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		c, ended, serve := converse(t)
		serve(c.holders[1])
		inMemory(c.holders[0]).CutOff(true)
		time.Sleep(20 * time.Second)
		if len(ended) > 0 {
			t.Fatalf("its holder may be back in a moment, but the reader has %v", <-ended)
		}
		time.Sleep(6 * time.Second)
		if len(ended) == 0 {
			t.Error("the reader still waits")
		}
	})
}

func TestDatagramsWaitForTheirHolderIfNoOtherWouldTakeThem(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		c, ended, serve := converse(t)
		inMemory(c.holders[0]).CutOff(true)
		time.Sleep(100 * time.Second)
		if len(ended) > 0 {
			t.Fatalf("no other holder would take them, but the reader has %v", <-ended)
		}
		serve(c.holders[1])
		time.Sleep(45 * time.Second)
		if len(ended) == 0 {
			t.Error("another holder would now take them, but the reader still waits")
		}
	})
}
