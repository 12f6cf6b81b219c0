package play

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"lanternwick.org/wick/audit/record"
)

// notices are what members would mail each other: cards, host names and
// backups. Each machine offers its own as a read-only folder.
type notices struct {
	dir   string
	hosts []netip.AddrPort
}

var noticeClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// timeNotice is no file, but the machine's clock.
const timeNotice = "now"

func (n notices) serve(ctx context.Context, index int, c clock) error {
	listener, err := net.Listen("tcp", n.hosts[index].String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	pages := http.NewServeMux()
	pages.Handle("/", http.FileServer(http.Dir(n.dir)))
	pages.HandleFunc("/"+timeNotice, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, int64(c.now())) })
	go func() { _ = http.Serve(listener, pages) }()
	return os.MkdirAll(n.dir, 0o700)
}

func (n notices) post(name string, content []byte) error {
	path := filepath.Join(n.dir, name)
	return errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path))
}

// await returns a machine's notice, once it is there.
func (n notices) await(ctx context.Context, machine int, name string) ([]byte, error) {
	for {
		content, err := n.fetch(machine, name)
		if err == nil {
			return content, nil
		}
		if !sleep(ctx, 5*pollGap) {
			return nil, fmt.Errorf("waiting for %s from %s: %w", name, n.hosts[machine], err)
		}
	}
}

// compareClocks refuses a run whose records could not be merged: a request that
// a kill broke would seem to have broken before it.
func (n notices) compareClocks(ctx context.Context, machine int, c clock) error {
	const tolerance = 100 * time.Millisecond
	if _, err := n.await(ctx, machine, timeNotice); err != nil {
		return err
	}
	before := c.now()
	text, err := n.fetch(machine, timeNotice)
	after := c.now()
	var theirs record.Time
	if err == nil {
		_, err = fmt.Sscan(string(text), &theirs)
	}
	if off := max(before-theirs, theirs-after); err == nil && off > tolerance {
		return fmt.Errorf("the clock of %s differs from this one by at least %v: set both, and start afresh", n.hosts[machine], off)
	}
	return err
}

func (n notices) fetch(machine int, name string) ([]byte, error) {
	response, err := noticeClient.Get("http://" + n.hosts[machine].String() + "/" + name)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}
