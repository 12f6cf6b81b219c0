package mirror

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

const (
	// historyPatience is long, since a follower first has to hash what an earlier release has put in its bin.
	historyPatience = 30 * time.Minute
	// GreatestOffset bounds what a first holder adds to its times, or takes off.
	GreatestOffset = 10 * time.Second
	// mostVersions bounds what a follower can make its first holder's machine hold.
	mostVersions = 2 * filelist.MaxEntries
)

// A Recollection is what one follower knows of a site's past.
type Recollection struct {
	Source
	// Began is since when it knows of every file. Of earlier times it has only some.
	Began time.Time
	// Latest is the time of the last change that it has heard of.
	Latest   time.Time
	Versions []Recalled
	erased   span
}

// A Recalled version is one that a follower knows of.
type Recalled struct {
	Version
	Kept bool // it has the bytes
}

// askHistory makes one request, and has read take the body of a good answer.
func askHistory(ctx context.Context, source Source, method, path string, query url.Values, read func(http.Header, io.Reader) error) error {
	conn, err := (&Copy{Patience: historyPatience}).connect(ctx, source)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.ask(method + strings.TrimPrefix(request(path+"?"+query.Encode(), "Content-Length: 0\r\n"), http.MethodGet))
	_ = conn.requests.Flush() // a failure shows when the reply is read
	status, header, body, err := conn.reply()
	if err != nil {
		return err
	} else if status != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(body, 200)) // the status tells without it
		return fmt.Errorf("it answers %d, %q", status, strings.TrimSpace(string(reason)))
	}
	return read(header, body)
}

// Recall asks a follower for the versions of a path and of all under it: those that stood at a time, or all if that is zero.
// The first holder adds offset to each time that it gives its followers, and Recall takes it off again.
func Recall(ctx context.Context, source Source, path string, at time.Time, offset time.Duration) (r Recollection, _ error) {
	query := url.Values{"path": {path}}
	if !at.IsZero() {
		query.Set("at", strconv.FormatInt(at.Add(offset).UnixMilli(), 10))
	}
	r.Source = source
	err := askHistory(ctx, source, http.MethodGet, versionsPath, query, func(header http.Header, body io.Reader) (err error) {
		var began, latest int64
		if _, err := fmt.Sscan(header.Get(extentHeader), &began, &latest, &r.erased.From, &r.erased.Until); err != nil {
			return fmt.Errorf("it does not say how far its history reaches: %w", err)
		}
		r.Began, r.Latest = time.UnixMilli(began), time.UnixMilli(latest).Add(-offset)
		r.Versions, err = readVersions(body)
		return err
	})
	for i := range r.Versions {
		for _, moment := range []*Moment{&r.Versions[i].From, &r.Versions[i].Until} {
			if moment.Time != 0 {
				moment.Time -= offset.Milliseconds()
			}
		}
	}
	return r, err
}

func readVersions(body io.Reader) (versions []Recalled, _ error) {
	lines := bufio.NewScanner(body)
	for lines.Scan() && len(versions) < mostVersions {
		if lines.Text() == endOfVersions {
			return versions, nil
		}
		line, kept := strings.CutPrefix(lines.Text(), keptMark)
		v, err := parseVersion(strings.TrimPrefix(line, lostMark))
		if err != nil {
			return nil, fmt.Errorf("its history is refused: %w", err)
		}
		versions = append(versions, Recalled{v, kept})
	}
	return nil, cmp.Or(lines.Err(), errors.New("its history has broken off, or is too long: name a path"))
}

// Erase has a follower erase the versions of a path and of all under it that have ended by a time, as the first holder gives it to followers.
// It returns the erasures that wait there. An own source erases at once.
func Erase(ctx context.Context, source Source, path string, ended time.Time) ([]Erasure, error) {
	return askErasures(ctx, source, http.MethodPost, url.Values{"path": {path}, "at": {strconv.FormatInt(ended.UnixMilli(), 10)}})
}

// CancelErasures cancels those of a path and of all under it, and returns the rest.
func CancelErasures(ctx context.Context, source Source, path string) ([]Erasure, error) {
	return askErasures(ctx, source, http.MethodDelete, url.Values{"path": {path}})
}

// Erasures returns those that wait at a follower.
func Erasures(ctx context.Context, source Source) ([]Erasure, error) {
	return askErasures(ctx, source, http.MethodGet, nil)
}

func askErasures(ctx context.Context, source Source, method string, query url.Values) (waiting []Erasure, _ error) {
	err := askHistory(ctx, source, method, erasuresPath, query, func(_ http.Header, body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, mostErasures*4*filelist.MaxName)).Decode(&waiting)
	})
	return waiting, err
}

// A Past is a site as it was at one time.
type Past struct {
	Files []filelist.Entry // and folders
	// Missing are files that it had, but that no follower keeps. Unsure ones may have been otherwise, since they changed while no follower saw it.
	Missing, Unsure []string
	// Partial is set if no follower's history goes back so far. It may then have had further files.
	Partial bool
	Began   time.Time // of the longest history
	Latest  time.Time // of the last change that any follower has heard of
	// Erased is set if versions from around that time have been erased on order, and their names with them.
	Erased bool
}

// PastAt puts together what followers recall of one time.
func PastAt(recollections []Recollection, at time.Time) (past Past) {
	type knowledge struct {
		version Version
		unseen  bool
	}
	kept, names := map[filelist.Sum]bool{}, map[string]bool{}
	known := make([]map[string]knowledge, len(recollections))
	for i, r := range recollections {
		known[i] = map[string]knowledge{}
		if i == 0 || r.Began.Before(past.Began) {
			past.Began = r.Began
		}
		if r.Latest.After(past.Latest) {
			past.Latest = r.Latest
		}
		past.Erased = past.Erased || r.erased.isNear(at.UnixMilli())
		for _, v := range r.Versions {
			k := known[i][v.Name]
			kept[v.Sum] = kept[v.Sum] || v.Kept
			switch {
			case !v.stands(at.UnixMilli()) || v.IsWithheldFront() || v.Name == anyFile && v.End == Unseen && at.Before(r.Began):
				continue
			case v.End == Unseen:
				k.unseen = true
			case v.displaces(k.version):
				k.version = v.Version
			}
			known[i][v.Name], names[v.Name] = k, true
		}
	}
	past.Partial = at.Before(past.Began)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		var all, watched []Version // what each follower has, and each that saw every change
		unseen := false
		for i, r := range recollections {
			k := known[i][name]
			all, unseen = append(all, k.version), unseen || k.unseen
			if !k.unseen && !at.Before(r.Began) {
				watched = append(watched, k.version)
			}
		}
		differs := func(v Version) bool { return v.Entry != watched[0].Entry }
		if unseen && len(watched) == 0 || !strings.HasSuffix(name, "/") && slices.ContainsFunc(watched, differs) {
			past.Unsure = append(past.Unsure, name)
		} else if unseen {
			all = watched
		}
		var best Version
		for _, v := range all {
			if v.displaces(best) {
				best = v
			}
		}
		switch {
		case best.Name == "":
		case best.IsFolder() || !best.Pending() && kept[best.Sum]:
			past.Files = append(past.Files, best.Entry)
		default:
			past.Missing = append(past.Missing, name)
		}
	}
	past.makeTree()
	return past
}

// Doubt makes each file unsure that changed between two times. The recollections must be of all times.
func (past *Past) Doubt(recollections []Recollection, from, until time.Time) {
	between := func(m Moment) bool { return from.UnixMilli() < m.Time && m.Time <= until.UnixMilli() }
	for _, r := range recollections {
		for _, v := range r.Versions {
			if !v.IsFolder() && !v.IsWithheldFront() && (between(v.From) || v.End != Current && between(v.Until)) {
				past.Unsure = append(past.Unsure, v.Name)
			}
		}
	}
	past.Unsure = slices.Compact(slices.Sorted(slices.Values(past.Unsure)))
}

// makeTree leaves out whatever would lie in a file. A folder's times are less exact than a file's.
func (past *Past) makeTree() {
	isFile := map[string]bool{}
	past.Files = slices.DeleteFunc(past.Files, func(e filelist.Entry) bool {
		for name := path.Clean(e.Name); name != "."; name = path.Dir(name) {
			if isFile[name] {
				if !e.IsFolder() {
					past.Missing = append(past.Missing, e.Name)
				}
				return true
			}
		}
		isFile[e.Name] = !e.IsFolder()
		return false
	})
}

// displaces chooses between two versions of a path that both seem to have stood at some time. The later has replaced the other.
func (v Version) displaces(other Version) bool {
	return v.Name != "" && (other.Name == "" || v.From.Time > other.From.Time ||
		v.From.Time == other.From.Time && v.End != Current && (other.End == Current || v.Until.Time < other.Until.Time))
}

// Restore writes the past of a site, or of one path in it, into the folder, from the histories of some followers. It is otherwise like Mend,
// and names as dropped the files that the folder has beside that past.
func (c *Copy) Restore(ctx context.Context, sources []Source, past Past, only string) (Result, error) {
	result, err := c.Mend(ctx, sources, Mending{Files: past.Files, fromHistory: true})
	had := map[string]bool{}
	for _, e := range past.Files {
		had[e.Name] = true
	}
	_ = filepath.WalkDir(c.Folder, func(path string, entry fs.DirEntry, err error) error { // what cannot be read is not published
		name, _ := filepath.Rel(c.Folder, path)
		name = filepath.ToSlash(name)
		switch {
		case err != nil || name == ".":
		case entry.Name()[0] == '.' && entry.IsDir():
			return fs.SkipDir
		case entry.Name()[0] != '.' && !entry.IsDir() && !had[name] && !had[name+"/"] && !slices.Contains(past.Missing, name):
			result.Dropped = append(result.Dropped, name)
		}
		return nil
	})
	return result, err
}
