package control

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
)

const (
	socketFolder = "run"
	socketName   = "control.sock"
	// maxSocketPath fits the sockaddr_un of every supported system.
	maxSocketPath = 100
)

// ListenSocket opens the control socket of dir, replacing a dead router's.
// The caller must hold the directory's lock.
func ListenSocket(dir string) (net.Listener, error) {
	// The folder's mode keeps other users out. Not every system honours a
	// socket's own, and that could only be set after it is already listening.
	folder := filepath.Join(dir, socketFolder)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if err := os.Chmod(folder, 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(folder, socketName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return withShortPath(folder, func(path string) (net.Listener, error) {
		return net.Listen("unix", path)
	})
}

func dialSocket(ctx context.Context, dir string) (net.Conn, error) {
	conn, err := withShortPath(filepath.Join(dir, socketFolder), func(path string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrPermission) {
		return nil, ErrNotRunning
	}
	return conn, err
}

// withShortPath calls use with a path to the socket in folder that is short
// enough to bind or connect to, through a temporary link if need be.
func withShortPath[T any](folder string, use func(path string) (T, error)) (result T, err error) {
	if folder, err = filepath.Abs(folder); err != nil {
		return result, err
	}
	if path := filepath.Join(folder, socketName); len(path) <= maxSocketPath {
		return use(path)
	}
	parent := "/tmp" // $TMPDIR may itself be too long
	if runtime.GOOS == "windows" {
		parent = ""
	}
	private, err := os.MkdirTemp(parent, "wick")
	if err != nil {
		return result, err
	}
	defer func() { _ = os.RemoveAll(private) }()
	link := filepath.Join(private, socketFolder)
	if err := os.Symlink(folder, link); err != nil {
		return result, err
	}
	return use(filepath.Join(link, socketName))
}
