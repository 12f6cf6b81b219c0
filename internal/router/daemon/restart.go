package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

// Every check for an old disk runs at a start. So a router never takes up files that were put back under it: it starts again.

// quietFor is how long its directory must then have stayed as it is, since a restore takes file after file.
const quietFor = 2 * time.Second

// The causes with which a router ends itself.
var (
	errReplaced = fmt.Errorf("%w: its files have been replaced", ErrAtOnce)
	errPutBack  = fmt.Errorf("%w by an earlier copy", errReplaced)
)

// startsAgainError is what a command hears meanwhile.
type startsAgainError struct{}

func (startsAgainError) Error() string {
	return "the router's files have been replaced, so it reads them when it starts again in a few seconds"
}

func (startsAgainError) Unwrap() error { return control.ErrStale }

// Run runs the router in a directory until ctx ends.
func Run(ctx context.Context, path string, options Options) error {
	for again := false; ; again, options.Ready = true, nil {
		life, end := context.WithCancelCause(ctx)
		err := live(life, end, path, again, options)
		if end(nil); !errors.Is(context.Cause(life), errReplaced) {
			return err
		}
		quiet := awaitQuiet(ctx, path)
		if dir, err := home.Open(path); err == nil && (errors.Is(context.Cause(life), errPutBack) || dir.IsCopy()) {
			dir.DropHistories() // the router may have written them since, and the old settings would then pass for later ones
		}
		if !quiet {
			return nil
		}
	}
}

// awaitQuiet reports whether the directory has come to rest before ctx has ended.
func awaitQuiet(ctx context.Context, path string) bool {
	for last := listing(path); sleep(ctx, quietFor); {
		now := listing(path)
		if _, err := home.Open(path); now == last && !errors.Is(err, home.ErrNoRouter) {
			return true
		}
		last = now
	}
	return false
}

// listing changes with any file in a directory.
func listing(path string) string {
	var text []byte
	_ = fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error { // what cannot be read is left out
		if err != nil {
			return nil
		} else if name == browserFolder {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			text = fmt.Appendln(text, name, info.Size(), info.ModTime().UnixNano())
		}
		return nil
	})
	return string(text)
}

// browserFolder keeps changing while a browser runs.
const browserFolder = "browser"

// endIfReplaced ends the router, and reports that, if its file of claims is another or a state that it has just read is a copy.
// The state may be nil. A directory that has been moved away or unmounted ends nothing.
func (d *Daemon) endIfReplaced(read *home.State) bool {
	cause := errReplaced
	switch last := d.stored.state; { // only a reload replaces it
	case last != nil && read != nil && d.dir.PutBackSince(last, read):
		cause = errPutBack
	case d.archive.Replaced() && d.dir.Present() == nil:
	default:
		return false
	}
	d.log.Warn("files in the router's directory have been replaced, so it starts again")
	d.read.replaced = true
	d.noteLoss()
	d.end(cause)
	return true
}
