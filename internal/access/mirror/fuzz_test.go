//go:build unix

package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// The record says which files a mirror may delete, so no damage to it may name one outside the copy.
func FuzzRecord(f *testing.F) {
	f.Add(copied{filelist.Entry{Name: "essays/a b.txt", Size: 3, Sum: filelist.Sum{1}}, 7, Moment{Time: 5}}.line() + copied{Entry: filelist.Entry{Name: "essays/"}}.line())
	f.Add(copied{filelist.Entry{Name: "../a", Size: 3, Sum: filelist.Sum{1}}, 7, Moment{Time: 5}}.line() + "cut sh")
	f.Fuzz(func(t *testing.T, lines string) {
		m := &Copy{Folder: t.TempDir(), Site: "site"}
		must(t, os.Mkdir(filepath.Join(m.Folder, ownFolder), 0o700))
		must(t, os.WriteFile(filepath.Join(m.Folder, recordFile), []byte(recordHeading+m.id()+"\n"+lines), 0o600))
		held, err := m.Held()
		must(t, err)
		for _, c := range held {
			if strings.HasPrefix(c.Name, "/") || strings.Contains("/"+c.Name, "/.") {
				t.Fatalf("%q names %q", lines, c.Name)
			}
		}
	})
}

// A script is a site that sends fixed bytes, whatever it is asked.
type script struct {
	net.Conn
	io.Reader
}

func (s script) Read(p []byte) (int, error)    { return s.Reader.Read(p) }
func (script) Write(p []byte) (int, error)     { return len(p), nil }
func (script) SetReadDeadline(time.Time) error { return nil }
func (script) Close() error                    { return nil }

// scripted returns a mirror whose first connection gets the replies. No other can be made.
func scripted(t *testing.T, replies string) *Mirror {
	var dials atomic.Int64
	return &Mirror{Copy: Copy{Folder: filepath.Join(t.TempDir(), "copy"), Site: "site", poll: time.Microsecond, Patience: time.Millisecond}, Dial: func(context.Context) (net.Conn, error) {
		if dials.Add(1) > 1 {
			return nil, io.ErrClosedPipe
		}
		return script{Reader: strings.NewReader(replies)}, nil
	}}
}

func reply(fields, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", fields, len(body), body)
}

// firstReplies returns a sound reply with two first files, and then those that lie about the list's length or are cut off.
func firstReplies() (sound string, faulty []string) {
	list := string(filelist.Append(nil, []filelist.Entry{{Name: "a", Size: 3, Sum: sha256.Sum256([]byte("one"))}, {Name: "b", Size: 3, Sum: sha256.Sum256([]byte("two"))}}))
	saying := func(length int) string {
		return reply(fmt.Sprintf("%s: %d\r\n%s: 00ff\r\n", filelist.LengthHeader, length, filelist.EditionHeader), list+"onetwo")
	}
	sound = saying(len(list))
	for _, length := range []int{-1, 0, len(list) - 2, len(list) + 1, len(list) + 3, 1 << 30} {
		faulty = append(faulty, saying(length))
	}
	for cut := 1; cut < 9; cut++ {
		faulty = append(faulty, sound[:len(sound)-cut])
	}
	return sound, faulty
}

// listedFiles fails if the copy has a file that is not as its record says it was listed, and returns all that it has.
func listedFiles(t *testing.T, m *Mirror) files {
	if _, err := os.Stat(m.Folder); err != nil {
		return nil
	}
	got := read(t, m.Folder)
	for name, text := range got {
		if m.record.get(name).Sum != sha256.Sum256([]byte(text)) {
			t.Errorf("%q has %q", name, text)
		}
	}
	if beside, _ := os.ReadDir(filepath.Dir(m.Folder)); len(beside) != 1 {
		t.Errorf("beside the copy are %v", beside)
	}
	return got
}

func TestFirstFilesThatAreCutOffOrMisplacedNeverCountAsCopied(t *testing.T) {
	sound, faulty := firstReplies()
	for _, replies := range append(faulty, sound) {
		m := scripted(t, replies)
		_, err := m.Sync(t.Context())
		if got := listedFiles(t, m); (err == nil) != (replies == sound) || (len(got) == 2) != (replies == sound) {
			t.Errorf("%q gives %q, %v", replies, got, err)
		}
	}
}

func FuzzReplies(f *testing.F) {
	sound, faulty := firstReplies()
	for _, replies := range append(faulty, sound, reply("", "whole")) {
		f.Add(replies)
	}
	f.Fuzz(func(t *testing.T, replies string) {
		ctx, stop := context.WithTimeout(t.Context(), time.Second) // a site may keep hashes pending for ever
		defer stop()
		m := scripted(t, replies)
		_, _ = m.Sync(ctx)
		listedFiles(t, m)

		m = scripted(t, replies)
		conn, _ := m.connect(ctx, Source{Dial: m.Dial})
		root, err := os.OpenRoot(t.TempDir())
		must(t, err)
		defer root.Close()
		whole := filelist.Entry{}
		if m.receiveWhole(conn, root, "whole", &whole) == nil {
			if data, _ := root.ReadFile("whole"); int64(len(data)) != whole.Size || sha256.Sum256(data) != whole.Sum {
				t.Errorf("%q is taken for %v", data, whole)
			}
		}
	})
}

// The kept edition goes into requests, and the kept list says what is written.
func FuzzKeptList(f *testing.F) {
	f.Add("00ff\n" + string(filelist.Append(nil, []filelist.Entry{{Name: "a", Size: 3, Sum: filelist.Sum{1}}})))
	f.Add("00 HTTP/1.1\r\nwick-list 1\n- 0 ../\nend\n")
	f.Fuzz(func(t *testing.T, lines string) {
		m := &Copy{Folder: t.TempDir(), Site: "site"}
		write(t, m.Folder, files{listFile: firstHeading + m.id() + "\n" + lines})
		if strings.Trim(strings.ToLower(m.readKept(nil)), "0123456789abcdef") != "" {
			t.Errorf("%q has the edition %q", lines, m.readKept(nil))
		}
		if list := m.kept(); list != nil && slices.ContainsFunc(list.entries, func(e filelist.Entry) bool { return strings.Contains("/"+e.Name, "/.") }) {
			t.Errorf("%q lists %v", lines, list.entries)
		}
	})
}

// A line of the history says which file an erasure removes, and which a restore writes.
func FuzzVersion(f *testing.F) {
	f.Add(Version{Entry: filelist.Entry{Name: "a b/c", Size: 1, Sum: filelist.Sum{1}}, Until: Moment{edition.Stamp{Count: 1}, 9}, End: Deleted, Place: "disk/" + BinFolder + "/2027-01-08/120000.000/a b/c"}.String())
	f.Add("1 2 deleted 0 " + BinFolder + "/../../ - 0 a")
	f.Fuzz(func(t *testing.T, line string) {
		v, err := ParseVersion(line)
		if err != nil {
			return
		}
		if v.Place != "" && (!filepath.IsLocal(v.Place) || !strings.Contains(filepath.Clean(v.Place), BinFolder+"/")) {
			t.Errorf("%q lies at %q", line, v.Place)
		}
		if again, err := ParseVersion(v.String()); err != nil || again.String() != v.String() {
			t.Errorf("%q is written as %q, and read as %q, %v", line, v, again, err)
		}
	})
}
