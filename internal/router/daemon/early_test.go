package daemon

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/engine"
)

// The reader stands still once its hello has left, so the holder has no more than a recording would give it.
func TestAHelloAloneReachesNoProgramThatWaitsForTheHandshake(t *testing.T) {
	long.Test(t)
	const request = "GET / HTTP/1.0\r\n\r\n"
	var paused atomic.Pointer[router]
	early := make(chan bool, 1)
	owner, reader := pair(t, Options{Configure: func(config *node.Config) {
		accept := config.Accept
		config.Accept = func(s *session.Stream) {
			if s.EarlyStamp() != 0 {
				paused.Load().engine.Lock()
			}
			early <- s.EarlyStamp() != 0
			accept(s)
		}
	}})
	paused.Store(reader)
	requests := make(chan string, 1)
	host := owner.hold(0, home.Service{Port: 80, AfterHandshake: true, Target: programAt(t, func(conn net.Conn) {
		line, _ := bufio.NewReader(conn).ReadString('\n')
		requests <- line
	})})
	eventually(t, "early data, a few seconds after the start", func() bool {
		time.Sleep(200 * time.Millisecond)
		conn, err := reader.Open(t.Context(), host, 80)
		check(t, err)
		defer conn.Abort()
		_, err = io.WriteString(conn, request)
		check(t, err)
		wasEarly := <-early
		if wasEarly {
			time.Sleep(500 * time.Millisecond)
			if len(requests) > 0 {
				t.Error("the program has a request that only a hello has brought")
			}
			reader.engine.Unlock()
		}
		if got := <-requests; got != "GET / HTTP/1.0\r\n" {
			t.Errorf("the program got %q", got)
		}
		return wasEarly
	})
}

// As above, for a folder that waits, and for the port of other holders. A recorded question would tell a holder of files that its follower no longer has.
func TestAHelloAloneIsNotAnsweredByTheRouter(t *testing.T) {
	long.Test(t)
	const request = "GET / HTTP/1.0\r\n\r\n"
	for name, call := range map[string]func(t *testing.T, owner, reader *router, host string) (io.Closer, error){
		"a folder": func(t *testing.T, _, reader *router, host string) (io.Closer, error) {
			conn, err := reader.Open(t.Context(), host, 80)
			if err == nil {
				_, err = io.WriteString(conn, request)
			}
			return conn, err
		},
		"the port for holders": func(t *testing.T, owner, reader *router, _ string) (io.Closer, error) {
			b := &owner.enforced().Blocks[0]
			link := claim.Link{Block: b.Address, Secret: b.Links.Main.Secret, Pass: b.HoldersPass()}
			conn, err := reader.engine.Prepare(t.Context(), link, holdersService)
			if err == nil { // no router of ours sends a question so
				_, err = conn.Send([]byte(request), session.Opening{Early: len(request), Fixed: true}, false)
			}
			return conn, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var paused atomic.Pointer[router]
			var found atomic.Bool
			arrived, unread := make(chan struct{}, 1), make(chan int, 1)
			var owner, reader *router
			owner, reader = pair(t, Options{Configure: func(config *node.Config) {
				accept, unix := config.Accept, config.Unix
				config.Unix = func() int64 {
					if paused.Load() == nil {
						return unix() - 60 // at the start, so the floor is low
					}
					return unix()
				}
				config.Accept = func(s *session.Stream) {
					if s.EarlyStamp() != 0 && !found.Swap(true) {
						paused.Load().engine.Lock()
						time.AfterFunc(500*time.Millisecond, func() {
							defer paused.Load().engine.Unlock()
							owner.With(func(time.Duration, *node.Node) {
								n, _ := s.Read(make([]byte, len(request)))
								unread <- n
							})
						})
					}
					accept(s)
					select {
					case arrived <- struct{}{}:
					default:
					}
				}
			}})
			paused.Store(reader)
			waiting := folderOn(t, 80)
			waiting.AfterHandshake = true
			host := owner.hold(0, waiting)
			eventually(t, "early data", func() bool {
				conn, err := call(t, owner, reader, host)
				if err == nil {
					defer conn.Close()
					<-arrived
				}
				return found.Load()
			})
			if n := <-unread; n != len(request) {
				t.Errorf("the router has read %d bytes that only a hello has brought", len(request)-n)
			}
		})
	}
}

func TestAFolderGoesByWhatChangedDuringALongHandshake(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	host := owner.hold(0, folderOn(t, 80))
	listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
	check(t, err)
	var folder *service
	owner.With(func(time.Duration, *node.Node) { folder = slices.Collect(maps.Values(owner.services))[0] })
	gone, withdraw := context.WithCancel(t.Context())
	withdraw()
	for name, serve := range map[string]func(visit){
		"nothing":           func(v visit) { check(t, folder.serveFolder(v, func() *service { return folder })) },
		"a better holder":   func(v visit) { check(t, folder.serveFolder(v, func() *service { return nil })) },
		"it is unpublished": func(v visit) { owner.admit(&service{Service: folder.Service, files: folder.files, published: gone}, v) },
	} {
		near, err := reader.Dial(t.Context(), "tcp", host, 7)
		check(t, err)
		_, err = io.WriteString(near, "GET /a.txt HTTP/1.0\r\n\r\n")
		check(t, err)
		far, err := listener.Accept()
		check(t, err)
		v := far.(visit)
		v.came = v.came.Add(-firstRequestWait)
		serve(v)
		if got, _ := io.ReadAll(near); strings.HasSuffix(string(got), "text") != (name == "nothing") {
			t.Errorf("%s: the answer is %q", name, got)
		}
		near.Abort()
	}
}

func TestAHolderThatFallsBehindDuringARequestSendsItsReaderOn(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	host := owner.hold(0, folderOn(t, 80))
	listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
	check(t, err)
	unable := &service{files: &folder.Handler{Path: t.TempDir(), Admit: func() error { return io.EOF }}}
	for _, current := range []*service{unable, nil} {
		near, err := reader.Dial(t.Context(), "tcp", host, 7)
		check(t, err)
		_, err = io.WriteString(near, "GET /a.txt HTTP/1.0\r\n\r\n")
		check(t, err)
		far, err := listener.Accept()
		check(t, err)
		v := far.(visit)
		v.came = time.Now().Add(time.Hour)
		check(t, unable.serveFolder(v, func() *service { return current }))
		got, err := io.ReadAll(near) // there is no other holder
		if strings.Contains(string(got), "503") != (current != nil) || errors.Is(err, session.ErrGone) != (current == nil) {
			t.Errorf("the answer is %q, %v", got, err)
		}
		near.Abort()
	}
}

// A follower times an answer from the visit's return, so the round trip of the handshake must not count towards it.
func TestAVisitToAHolderReturnsAfterItsHandshake(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	owner.hold(0, folderOn(t, 80))
	b := &owner.enforced().Blocks[0]
	link := claim.Link{Block: b.Address, Secret: b.Links.Main.Secret, Pass: b.HoldersPass()}
	for range 10 {
		var visit net.Conn
		eventually(t, "a visit", func() bool {
			visit, _ = siteRouter{reader.Daemon}.Visit(t.Context(), link, 0, []byte("?"))
			return visit != nil
		})
		over, cancel := context.WithCancel(t.Context())
		cancel()
		if visit.(*engine.Conn).AwaitHandshake(over) != nil {
			t.Error("the holder has yet to answer the hello")
		}
		visit.Close()
	}
}

// unsealing is a Scheme under which no hello has a slot key.
type unsealing struct{ standin.Scheme }

func (unsealing) Seal(*claim.Master, claim.Slot, *[32]byte) (_ slotkey.Capsule, ok bool) {
	return slotkey.Capsule{}, false
}

func TestOnlyTheFrontPageTravelsWithAFirstHelloThatNoSlotKeySeals(t *testing.T) {
	wantWithFirstHellos(t, unsealing{}, "/")
}

func TestNoQueryTravelsWithAFirstHello(t *testing.T) {
	wantWithFirstHellos(t, standin.Scheme{}, "/", "/a.txt")
}

func wantWithFirstHellos(t *testing.T, scheme slotkey.Scheme, travel ...string) {
	inVirtualTime(t, func(t *testing.T) {
		early := make(chan bool, 1)
		owner := start(t, newDir(t), Options{Configure: func(config *node.Config) {
			accept := config.Accept
			config.Accept = func(s *session.Stream) {
				early <- s.EarlyStamp() != 0
				accept(s)
			}
		}})
		reader := start(t, newDir(t), Options{Configure: func(config *node.Config) { config.Scheme = scheme }})
		reader.befriend(owner)
		owner.befriend(reader, reader.status().Listen)
		host := owner.hold(0, folderOn(t, 80))
		time.Sleep(time.Minute)
		for path, want := range map[string]string{"/": "a.txt", "/a.txt": "text", "/a.txt?key": "text"} {
			conn, err := reader.Open(t.Context(), host, 80)
			check(t, err)
			_, err = io.WriteString(conn, "GET "+path+" HTTP/1.0\r\n\r\n")
			check(t, err)
			if got, _ := io.ReadAll(conn); <-early != slices.Contains(travel, path) || !strings.Contains(string(got), want) {
				t.Errorf("with %s, the request went the other way, or the answer is wrong: %q", path, got)
			}
			conn.Close()
		}
	})
}

func TestAMemberIsToldOfAWrongDate(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var skew atomic.Int64
		owner, _ := pair(t, Options{Configure: func(config *node.Config) {
			config.Unix = func() int64 { return time.Now().Unix() + skew.Load() }
		}})
		time.Sleep(time.Minute)
		for _, days := range []int64{0, 2, -2, 0} {
			skew.Store(days * claim.DaySeconds)
			if problems := owner.status().Problems; (len(problems) > 0) != (days != 0) {
				t.Errorf("with a clock that is wrong by %d days: %q", days, problems)
			}
		}
	})
}
