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
)

// notices are what members would mail each other: cards, host names and
// backups. Each machine offers its own as a read-only folder.
type notices struct {
	dir   string
	hosts []netip.AddrPort
}

var noticeClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

func (n notices) serve(ctx context.Context, index int) error {
	listener, err := net.Listen("tcp", n.hosts[index].String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() { _ = http.Serve(listener, http.FileServer(http.Dir(n.dir))) }()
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
