package e2e

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

// A reset may have to wait for its turn on the line, and the router must not end before that.
func TestAStoppingRouterResetsAReaderOverAFullLine(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	w.run(owner, "set", "limit_mbit", "1")
	w.run(owner, "serve", "library", "81", w.serveTCP(func(conn tcpConn) {
		_, _ = io.WriteString(conn, "half")
		<-w.ctx.Done()
	}))
	w.run(owner, "serve", "library", "82", w.serveTCP(func(conn tcpConn) {
		for err := error(nil); err == nil; {
			_, err = conn.Write(s.document)
		}
	}))
	waiting, download := w.dial(w.forward(reader, s.host, "81")), w.dial(w.forward(reader, s.host, "82"))
	_, err := io.CopyN(io.Discard, waiting, int64(len("half")))
	w.check(err)
	_, err = io.CopyN(io.Discard, download, 200<<10)
	w.check(err)
	go func() { _, _ = io.Copy(io.Discard, download) }()

	w.check(owner.Signal(syscall.SIGTERM))
	w.check(waiting.SetDeadline(time.Now().Add(repairPromise)))
	if _, err := io.ReadAll(waiting); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the reader got %v instead of a reset", err)
	}
}

// lateTCP passes on connections to an address, with all bytes late by a delay.
func (w *world) lateTCP(address string, delay time.Duration) string {
	pass := func(to, from net.Conn) {
		type piece struct {
			due  time.Time
			data []byte
		}
		underWay := make(chan piece, 1<<12)
		defer close(underWay)
		go func() {
			defer to.Close()
			for p := range underWay {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.data)
			}
		}()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			underWay <- piece{time.Now().Add(delay), bytes.Clone(buffer[:n])}
		}
	}
	return w.serveTCP(func(near tcpConn) {
		if far, err := net.Dial("tcp", address); err == nil {
			go pass(far, near)
			pass(near, far)
		}
	})
}

// A download's reset is dropped with the bytes ahead of it, so its reader must ask, which takes over a second here.
func TestAStoppingRouterWaitsForTheOtherEndOverALongLineOfTCP(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, stops := range map[string]int{"the owner stops": 0, "the reader stops": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, nil)
			for i, r := range w.mesh {
				friend := w.mesh[1-i]
				w.run(r, "friend", "add", friend.Name, w.run(friend, "card"), "--at", w.lateTCP(friend.Listen, 400*time.Millisecond))
			}
			owner, reader := w.mesh[0], w.mesh[1]
			s, ended := w.publish(owner), make(chan error, 2)
			w.run(owner, "serve", "library", "81", w.serveTCP(func(conn tcpConn) {
				var err error
				for err == nil {
					_, err = conn.Write(s.document)
				}
				ended <- err
			}))
			download := w.dial(w.forward(reader, s.host, "81"))
			_, err := io.CopyN(io.Discard, download, 300<<10)
			if w.check(err); w.status(owner).Friends[0].Carrier != control.TCP {
				t.Fatal("the friends are not on TCP")
			}
			go func() {
				_, err := io.Copy(io.Discard, download)
				ended <- err
			}()
			w.check(w.mesh[stops].Signal(syscall.SIGTERM))
			<-w.mesh[stops].Exited()
			for range cap(ended) {
				select {
				case err := <-ended:
					if err == nil {
						t.Error("the download looked complete")
					}
				case <-time.After(repairPromise):
					t.Fatal("one end never heard")
				}
			}
		})
	}
}
