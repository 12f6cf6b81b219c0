package holders

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/web/server"
)

const (
	// askEvery is how long a holder has before the next one is asked too, and before it is asked again if it has refused.
	askEvery = time.Second
	// relayWait is how long a request waits for a file that the holders which are there have refused. They may have replaced it, which they will soon tell.
	relayWait    = 5 * time.Second
	longestRelay = replica.Regroup
	// restartWait is how long a request waits for a first holder that alone has its file, and has just fallen silent.
	// It covers a restart of 10 s, and up to 2 s each for the age of that holder's last word and for finding it again.
	// A reader who has already waited there for an edit to become firm is then still answered within the promised 30 s.
	restartWait = 14 * time.Second
)

// Relay returns bytes that this holder lacks, from whichever other holder has them.
func (p *Part) Relay(ctx context.Context, file filelist.Entry, from, size int64) (io.ReadCloser, error) {
	return p.relay(ctx, file, from, size, nil, func() error { return p.replacedIf(from == 0, file) })
}

func (p *Part) meetsAllFollowers() bool {
	const firstAndSelf = 2
	return p.present() != nil && len(p.view().otherFollowers())+firstAndSelf >= int(p.picks())
}

func (p *Part) hasMovedOn(file filelist.Entry) bool {
	now, _ := p.view().Offered().Answer(pathAt(p.id.Port, file.Name))
	return !now.IsFile() || now.Sum != file.Sum || p.hasCopied(file)
}

func (p *Part) replacedIf(matters bool, file filelist.Entry) error {
	if matters && p.hasMovedOn(file) {
		return folder.ErrReplaced
	}
	return nil
}

// RelayEarlier is Relay for what AwaitVersion has named. The first holder has replaced that, and is probably silent, so a follower is asked before it.
func (p *Part) RelayEarlier(ctx context.Context, file filelist.Entry, from, size int64) (io.ReadCloser, error) {
	var likeliest *meeting
	if others := p.view().otherFollowers(); len(others) > 0 {
		likeliest = lineOf(others[0])
	}
	return p.relay(ctx, file, from, size, likeliest, func() error { return nil })
}

func (p *Part) relay(ctx context.Context, file filelist.Entry, from, size int64, likeliest *meeting, outdated func() error) (io.ReadCloser, error) {
	long, first := size > 2*maxGift && !file.Pending(), min(size, maxGift)
	if long {
		first = longHead
	}
	head, giver, err := p.seek(ctx, file, from, first, likeliest, func(bool) error { return outdated() })
	if err != nil {
		return nil, err
	}
	get := func(ctx context.Context, from, size int64) *gift {
		g, _, err := p.seek(ctx, file, from, size, giver, func(refused bool) error { return p.replacedIf(refused, file) })
		g.failure = err
		return g
	}
	if !long {
		return readGifts(ctx, head, from, size, get), nil
	}
	ctx, stop := context.WithCancel(ctx)
	end := from + size
	return &longRelay{Reader: bytes.NewReader(head.bytes), stop: stop, at: from, end: end, ways: []func(int64) io.Reader{
		func(at int64) io.Reader { return p.fetch(ctx, giver.Key, filelist.ContentURL(file, at, end-at)) },
		func(at int64) io.Reader { return readGifts(ctx, &gift{Version: head.Version}, at, end-at, get) },
	}}, nil
}

func (p *Part) hasCopied(file filelist.Entry) bool {
	c := p.Copy(p.id.Port)
	if c == nil {
		return false
	}
	has, _ := c.Has(file.Name)
	return has == file
}

// seek asks one holder after another for a part of a file, the likeliest first, and any that is met meanwhile.
// It ends with any error of outdated, which is told whether all that are there have refused.
func (p *Part) seek(ctx context.Context, file filelist.Entry, from, size int64, likeliest *meeting, outdated func(refused bool) error) (*gift, *meeting, error) {
	ctx, cancel := context.WithTimeout(ctx, longestRelay)
	defer cancel()
	type answer struct {
		*gift
		from *meeting
	}
	answers, open, asked := make(chan answer), map[*meeting]bool{}, map[*meeting]time.Time{}
	lacking, began := map[home.Key]bool{}, time.Now()
	for found, last := began, (time.Time{}); ctx.Err() == nil; {
		news, now := p.news.rung(), p.view()
		if !now.InTouch() {
			break
		}
		// Without a hash, only the folder itself has the right bytes.
		var there []*meeting
		for _, m := range now.Heard() {
			if m.WithFirst || !file.Pending() {
				there = append(there, lineOf(m))
			}
		}
		if slices.ContainsFunc(there, func(m *meeting) bool { return asked[m].IsZero() }) {
			found = time.Now()
		}
		sought := len(there) > 0 && time.Since(found) < relayWait || p.mayMeetMore(now, began)
		if err := outdated(len(there) > 0 && !slices.ContainsFunc(there, func(m *meeting) bool { return open[m] || asked[m].IsZero() })); err != nil {
			return &gift{}, nil, err
		} else if len(open) == 0 && !sought {
			break
		}
		there = slices.DeleteFunc(there, func(m *meeting) bool {
			at, before := asked[m]
			return open[m] || before && (!sought || time.Since(at) < askEvery)
		})
		if len(there) > 0 && (len(open) == 0 || time.Since(last) >= askEvery) {
			m := there[max(slices.Index(there, likeliest), 0)]
			open[m], asked[m], last = true, time.Now(), time.Now()
			go func() {
				select {
				case answers <- answer{m.ask(ctx, p.id.Port, filelist.ContentURL(file, from, size), size), m}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case a := <-answers:
			if a.Status == http.StatusOK {
				return a.gift, a.from, nil
			}
			delete(open, a.from)
			asked[a.from], lacking[a.from.Key] = time.Now(), a.Status == http.StatusNotFound
		case <-news:
		case <-time.After(askEvery / 4):
		case <-ctx.Done():
		}
	}
	if p.first() && !slices.ContainsFunc(p.last().Followers(), func(key home.Key) bool { return !lacking[key] }) {
		return &gift{}, nil, folder.ErrNobodyHas
	}
	return &gift{}, nil, errOutOfReach
}

// mayMeetMore reports whether a search that began at some time should wait for a holder that this one is not meeting.
// That is only so for a follower which had then just lost its first holder, or returned itself.
func (p *Part) mayMeetMore(v *view, began time.Time) bool {
	m := v.WithFirst()
	if v.Leads() || v.Fresh(m) && !m.HeardAt.IsZero() || !began.Before(v.RegroupsUntil()) {
		return false
	} else if began.Sub(v.HeardFirst) < restartWait { // its reader may have come from that holder
		began = v.HeardFirst
	}
	unmet := v.HeardFirst.IsZero() || v.Fresh(m) || !p.meetsAllFollowers()
	return v.Since(began) < restartWait || unmet && v.Now.Before(v.RegroupsUntil())
}

// A giftReader gives a part of a file, and asks for as much ahead as a meeting carries.
type giftReader struct {
	*gift
	coming []chan *gift
	more   func() // asks for the next, if any is left
	end    func()
}

// readGifts returns the part that begins with head.
func readGifts(ctx context.Context, head *gift, from, size int64, get func(ctx context.Context, from, size int64) *gift) *giftReader {
	ctx, end := context.WithCancel(ctx)
	r, next := &giftReader{gift: head, end: end}, from+int64(len(head.bytes))
	r.more = func() {
		for ; next < from+size && len(r.coming) < maxAsked/maxGift; next += maxGift {
			at, given := next, make(chan *gift, 1)
			r.coming = append(r.coming, given)
			go func() { given <- get(ctx, at, min(maxGift, from+size-at)) }()
		}
	}
	return r
}

func (r *giftReader) Read(p []byte) (int, error) {
	if len(r.bytes) == 0 {
		r.more()
		if len(r.coming) == 0 {
			return 0, io.EOF
		}
		next := <-r.coming[0]
		if next.Status != http.StatusOK || next.Version != r.Version {
			r.coming[0] <- next
			return 0, cmp.Or(next.failure, errOutOfReach)
		}
		r.gift, r.coming = next, r.coming[1:]
	}
	n := copy(p, r.bytes)
	r.bytes = r.bytes[n:]
	return n, nil
}

func (r *giftReader) Close() error {
	r.end()
	return nil
}

// dialWithin returns a connection whose requests for parts are answered within the meeting. That is slow for much, so it soon ends.
func (m *meeting) dialWithin(port home.Port) net.Conn {
	ours, theirs := net.Pipe()
	began := time.Now()
	go server.ServeVisitor(theirs, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, isPart := strings.CutPrefix(r.URL.Path, filelist.PartPrefix)
		part, ok := filelist.ParsePart(r.URL.RawQuery)
		if !isPart || !ok {
			http.NotFound(w, r)
			return
		}
		get := func(ctx context.Context, from, size int64) *gift {
			return m.ask(ctx, port, filelist.ContentURL(filelist.Entry{Name: name, Size: part.Whole, Sum: part.Sum}, from, size), size)
		}
		head := get(r.Context(), part.From, min(part.Size, maxGift))
		if time.Since(began) > answerWait {
			w.Header().Set("Connection", "close")
		}
		if head.Status != http.StatusOK {
			w.WriteHeader(min(max(head.Status, http.StatusBadRequest), http.StatusServiceUnavailable))
			return
		}
		content := readGifts(r.Context(), head, part.From, part.Size, get)
		defer content.Close()
		w.Header().Set("Content-Length", strconv.FormatInt(part.Size, 10))
		_, _ = io.Copy(w, content) // a short reply ends the connection
	}))
	return ours
}
