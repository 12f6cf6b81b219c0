package mirror

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A mirror keeps the list that it last followed, and that list's edition. Holders whose files are older refuse it.

// ErrOlder is the error for a holder whose files are older than the copy's.
var ErrOlder = errors.New("the router that answers has older files than this copy")

// ErrUnordered is the error for a holder that would replace or remove files, and cannot show that its own are newer.
var ErrUnordered = errors.New("the router that answers is not the one that this copy has followed, and its files may be older")

var errCatchingUp = errors.New("the router that answers is catching up")

var errVerifying = errors.New("the site is reading its files again")

// isBehind reports whether another holder may do, or this one later.
func isBehind(err error) bool { return errors.Is(err, ErrOlder) || errors.Is(err, errCatchingUp) }

// readKept returns the stored edition, and fills in its list unless that is nil. A damaged file has none.
func (c *Copy) readKept(list *listing) (edition string) {
	file, err := os.Open(filepath.Join(c.Folder, c.own(listFile)))
	if err != nil {
		return ""
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	heading, _ := lines.ReadString('\n')
	edition, _ = lines.ReadString('\n')
	edition = strings.TrimSpace(edition)
	if heading != firstHeading+c.id()+"\n" || !filelist.IsEdition(edition) {
		return ""
	}
	if list != nil {
		list.all, err = filelist.Read(lines)
		if err != nil {
			return ""
		}
	}
	return edition
}

// kept returns the list that the copy last followed, or nil.
func (c *Copy) kept() *listing {
	list := &listing{}
	list.edition = c.readKept(list)
	if list.edition == "" || c.localise(list) != nil {
		return nil
	}
	return list
}

// onlyAdds returns nil if a list has each file that the copy has of its kept one, and so cannot set it back.
func (c *Copy) onlyAdds(list *listing) error {
	err := c.loadOnce()
	for _, e := range cmp.Or(c.kept(), &listing{}).entries {
		switch had, now := c.record.get(e.Name), list.find(e.Name); {
		case had.Name == "" || e.IsFolder() || now == had.Entry:
		case now.Name != "" && now.Pending() && list.stuck: // it stays as it is
		case now.Name != "" && now.Pending() && now.Size == had.Size:
			err = errCatchingUp
		default:
			return ErrUnordered
		}
	}
	return err
}

// adopt returns what makes a list the kept one. That must be on the disk before any file is changed by it.
func (l *lister) adopt(list *listing) func(*os.Root) error {
	return func(root *os.Root) (err error) {
		own, name := filepath.Join(l.Folder, ownFolder), l.own(listFile)
		switch {
		case list.edition == l.readKept(nil) || list.edition == "" && !l.Older:
			return nil
		case list.edition == "": // the member has chosen a holder that names no edition
			return disk.Remove(own, filepath.Base(name))
		}
		if err = replace(root, name, bytes.NewBuffer(filelist.Append([]byte(firstHeading+l.id()+"\n"+list.edition+"\n"), list.all))); err != nil {
			return err
		}
		return disk.SyncDir(own)
	}
}

// A listing is a site's list, named as in the copy.
type listing struct {
	edition string
	all     []filelist.Entry // as the site names them
	entries []filelist.Entry
	prefix  string // what the site has before each name
	// siteNames has the site's name, without the prefix, for each entry that was renamed.
	siteNames map[string]string
	tag       string
	stuck     bool // all files without a hash are unreadable or in doubt
	// unchecked is as in Result.
	unchecked bool
}

// noteFaults takes what a reply says of files that cannot be read, and of a first holder that cannot be asked.
func (l *listing) noteFaults(header http.Header) {
	l.unchecked = header.Get(filelist.UncheckedHeader) != ""
	unhashed, err := strconv.Atoi(header.Get(filelist.FaultHeader))
	for _, e := range l.all {
		if e.Pending() {
			unhashed--
		}
	}
	l.stuck = err == nil && unhashed >= 0
}

func (l *listing) find(name string) filelist.Entry {
	if i, found := slices.BinarySearchFunc(l.entries, name, func(e filelist.Entry, name string) int { return strings.Compare(e.Name, name) }); found {
		return l.entries[i]
	}
	return filelist.Entry{}
}

func (l *listing) at(name string) want {
	e := l.find(name)
	if e.Name == "" {
		return want{Entry: filelist.Entry{Name: name}, gone: true}
	}
	return want{Entry: e}
}

func (l *listing) names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, e := range l.entries {
			if !yield(e.Name) {
				return
			}
		}
	}
}

// A lister fetches a site's list, again and again on one connection.
type lister struct {
	*Mirror
	conn    *connection
	last    *listing
	reached bool   // a dial has succeeded
	verify  string // until the site has read its files again, what asks it to
	empty   bool   // the copy has no file, so the first may come with the list
}

func (l *lister) hangUp() {
	if conn := l.lend(); conn != nil {
		conn.Close()
	}
}

// lend gives the connection away, which saves a round trip before the first file.
func (l *lister) lend() (conn *connection) {
	conn, l.conn = l.conn, nil
	return conn
}

// fetch waits for as long as the site says that it is reading its files again.
func (l *lister) fetch(ctx context.Context) (*listing, error) {
	for {
		if list, err := l.fetchOnce(ctx); !errors.Is(err, errVerifying) {
			return list, err
		} else if err := l.pause(ctx); err != nil {
			return nil, err
		}
	}
}

func (l *lister) fetchOnce(ctx context.Context) (_ *listing, err error) {
	headers := "Accept-Encoding: gzip\r\n"
	if l.last != nil && l.last.tag != "" {
		headers += "If-None-Match: " + l.last.tag + "\r\n"
	}
	if l.verify != "" {
		headers += filelist.VerifyHeader + ": " + l.verify + "\r\n"
	}
	path := filelist.ListPath
	if after := l.readKept(nil); after != "" && !l.Older {
		path += "?" + after
		if kept := l.kept(); kept != nil {
			headers += filelist.ListHeader + ": " + filelist.Sum(sha256.Sum256(filelist.Append(nil, kept.all))).String() + "\r\n"
		}
	} else if l.empty && l.last == nil {
		path += "?" + filelist.FirstQuery
	}
	if l.conn == nil {
		l.conn, err = l.connect(ctx, Source{Dial: l.Dial})
		if err != nil {
			return nil, err
		}
	}
	conn := l.conn
	conn.ask(request(path, headers))
	unwatch := context.AfterFunc(ctx, func() { conn.Close() })
	if err = l.read(); !unwatch() {
		err = context.Cause(ctx)
	}
	l.reached = l.reached || !conn.neverAnswered()
	if err != nil {
		if !errors.Is(err, errVerifying) {
			l.hangUp()
		}
		return nil, err
	}
	l.verify = ""
	return l.last, nil
}

func (l *lister) read() error {
	if err := l.conn.requests.Flush(); err != nil {
		return &brokenError{err}
	}
	status, header, body, err := l.conn.reply()
	edition := header.Get(filelist.EditionHeader)
	if !filelist.IsEdition(edition) {
		edition = ""
	}
	switch {
	case err != nil && l.conn.failure == nil && l.last == nil: // it speaks something else
		return ErrNoList
	case err != nil:
		return err
	case status == http.StatusNotModified && l.last != nil:
		same := *l.last
		same.edition, l.last = edition, &same
		same.noteFaults(header)
		return nil
	case status == http.StatusAccepted && l.verify != "":
		l.verify = cmp.Or(header.Get(filelist.VerifyHeader), l.verify)
		return cmp.Or(drain(body), errVerifying)
	case status == http.StatusForbidden:
		return ErrNotListed
	case passingFault(status) != nil:
		return passingFault(status)
	case status != http.StatusOK:
		return ErrNoList
	}
	rest := body
	length, plain := strconv.ParseInt(header.Get(filelist.LengthHeader), 10, 64)
	if plain == nil {
		body = io.LimitReader(body, length)
	}
	if header.Get("Content-Encoding") == "gzip" {
		body, err = gzip.NewReader(body)
	}
	var entries []filelist.Entry
	if err == nil {
		entries, err = filelist.Read(body)
	}
	switch {
	case errors.Is(err, filelist.ErrNotAList):
		return ErrNoList
	case err != nil && l.conn.failure != nil:
		return &brokenError{fmt.Errorf("the site's list broke off: %w", l.conn.failure)}
	case err != nil:
		return fmt.Errorf("the site's list is refused: %w", err)
	}
	_, _ = io.CopyN(io.Discard, body, maxHeader) // if there is more, the next reply fails
	if plain == nil && l.empty && l.last == nil {
		l.conn.first, _ = filelist.First(slices.Values(entries))
		l.conn.unasked = rest
	}
	list := &listing{edition: edition, all: entries, tag: header.Get("ETag")}
	list.noteFaults(header)
	if err = l.localise(list); err != nil {
		return err
	}
	if !l.Older && l.readKept(nil) != "" && (edition == "" || header.Get(filelist.UnorderedHeader) != "") {
		if err = l.onlyAdds(list); err != nil {
			return &brokenError{err}
		}
	}
	l.last = list
	return nil
}

// narrow leaves one folder's content, or one file.
func (l *listing) narrow(path string) error {
	path, l.entries = norm.NFC.String(strings.Trim(path, "/")), l.all
	if path == "" {
		return nil
	}
	l.entries = slices.Clone(l.all)
	at := slices.IndexFunc(l.entries, func(e filelist.Entry) bool { return norm.NFC.String(strings.TrimSuffix(e.Name, "/")) == path })
	if at < 0 {
		return fmt.Errorf("the site has nothing at %q", "/"+path)
	}
	top := l.entries[at]
	l.prefix = top.Name[:strings.LastIndexByte(top.Name, '/')+1]
	if top.IsFolder() {
		l.entries = slices.DeleteFunc(l.entries[at+1:], func(e filelist.Entry) bool { return !strings.HasPrefix(e.Name, l.prefix) })
	} else {
		l.entries = []filelist.Entry{top}
	}
	for i := range l.entries {
		l.entries[i].Name = l.entries[i].Name[len(l.prefix):]
	}
	return nil
}
