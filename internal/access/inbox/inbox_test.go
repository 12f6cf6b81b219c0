package inbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
	"unicode"
	"unicode/utf8"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/inboxtest"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/server"
)

var (
	blockKey = home.BlockKey{Key: home.Key{1}}
	theClaim = claim.BlockKey(blockKey.Key).Sign(claim.Network{}, 1, claim.ServingKey{2})
	terms    = Terms{InboxLimits: home.InboxLimits{Largest: 1000, Room: 3000}, InboxKeys: blockKey.InboxKeys(), Block: theClaim.Address(claim.Network{})}
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t testing.TB, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func newFolder(t testing.TB) (*Folder, *Handler) {
	f := NewFolder(Machine, filepath.Join(t.TempDir(), "inbox"), t.TempDir())
	check(t, Prepare(f.counted))
	return f, &Handler{f, terms}
}

func spoolHandler(s *Spool) *Handler {
	return &Handler{s, Terms{InboxLimits: terms.InboxLimits, InboxKeys: home.InboxKeys{SealingKey: terms.SealingKey}, Block: terms.Block}}
}

func dialTo(h http.Handler) Dial {
	return func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go server.ServeVisitor(far, h)
		return near, nil
	}
}

// A parcel is a delivery that can be sent again.
type parcel struct{ name, text string }

func (p parcel) delivery() Delivery { return Delivery{home.Key{7}, p.name, strings.NewReader(p.text)} }

func (p parcel) id() ID {
	d, id := p.delivery().Hashed()
	_, _ = io.Copy(io.Discard, d.Content)
	return id()
}

func (p parcel) send(h http.Handler) error {
	return Send(context.Background(), Target{dialTo(h), theClaim, func() {}}, p.id(), p.delivery(), int64(len(p.text)))
}

func (p parcel) form() *http.Request {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	_ = form.WriteField("nonce", fmt.Sprintf("%x", p.delivery().Nonce))
	part, _ := form.CreateFormFile("file", p.name)
	_, _ = io.WriteString(part, p.text)
	form.Close()
	r := httptest.NewRequest(http.MethodPost, "/", &body)
	r.Header.Set("Content-Type", form.FormDataContentType())
	return r
}

func (p parcel) sealed() []byte {
	sealing, _ := p.delivery().seal(terms.Public)
	sealed, _ := io.ReadAll(sealing)
	return sealed
}

func ask(h http.Handler, r *http.Request) (int, string) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

func put(h http.Handler, id ID, sealed []byte) int {
	status, _ := ask(h, httptest.NewRequest(http.MethodPut, deliveriesPath+id.String(), bytes.NewReader(sealed)))
	return status
}

// expectFiles looks at all files with content in and around the folder, as "name=content".
func expectFiles(t *testing.T, f *Folder, want ...string) {
	t.Helper()
	var got []string
	check(t, filepath.WalkDir(filepath.Dir(f.counted), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); len(content) > 0 {
			got = append(got, strings.TrimPrefix(path, f.counted+string(filepath.Separator))+"="+string(content))
		}
		return err
	}))
	slices.Sort(want)
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("the inbox has %.60q, want %.60q", got, want)
	}
}

func TestASenderOverwritesNothingAndWritesNowhereElse(t *testing.T) {
	f, h := newFolder(t)
	check(t, os.WriteFile(filepath.Join(f.counted, "a.txt"), []byte("mine"), 0o600))
	check(t, os.Symlink(filepath.Join(f.counted, "..", "outside"), filepath.Join(f.counted, "link")))
	for _, p := range []parcel{{"a.txt", "1"}, {"../a.txt", "2"}, {"link", "3"}, {".wick-inbox", "4"}, {"..", "5"}, {`C:\me\desktop.ini`, "6"}, {"a.txt", "1"}} {
		check(t, p.send(h))
	}
	expectFiles(t, f, "a.txt=mine", "a (2).txt=1", "a (3).txt=2", "link (2)=3", "wick-inbox=4", "file=5", "desktop.ini.txt=6")
}

func TestOrdinaryNamesStay(t *testing.T) {
	for _, name := range []string{"novel.odt", "Глава 1 (черновик).docx", "نامه\u200cها.pdf", "it's 100% mine & yours.tar.gz", "小说", "contents.txt"} {
		if got := SafeName(name); got != name {
			t.Errorf("%q becomes %q", name, got)
		}
	}
}

func FuzzSafeName(f *testing.F) {
	for _, name := range []string{"", "/", "-rf", "NUL.txt", "a:b", "x.lnk. ", "a\x1b[2J\u202egpj.exe", "\xff", strings.Repeat("é", 200) + ".odt", "a." + strings.Repeat("b", 300)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, sent string) {
		name := SafeName(sent)
		if !filepath.IsLocal(name) || strings.ContainsAny(name, `/\:`) || strings.ContainsAny(name[:1], ".-") || len(name) > maxName || !utf8.ValidString(name) ||
			strings.ContainsFunc(name, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) || devices.MatchString(name) || selfOpening.MatchString(name) {
			t.Errorf("%q becomes %q", sent, name)
		}
	})
}

func FuzzUnseal(f *testing.F) {
	p := parcel{"a.txt", "text"}
	sealed := p.sealed()
	for _, seed := range [][]byte{sealed, sealed[:len(sealed)-1], sealed[:100], append(sealed, 0), parcel{"a.txt", "other"}.sealed()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, sealed []byte) {
		var text []byte
		d, err := unseal(p.id(), bytes.NewReader(sealed), terms.Secret)
		if err == nil {
			text, err = io.ReadAll(d.Content)
		}
		if !errors.Is(err, ErrDamaged) && (err != nil || p != parcel{d.Name, string(text)}) {
			t.Errorf("got %q, %v", text, err)
		}
	})
}

func TestABrokenConnectionIsNotTakenForDamage(t *testing.T) {
	p := parcel{"a.txt", "text"}
	sealed := p.sealed()
	for cut := range sealed {
		d, err := unseal(p.id(), io.MultiReader(bytes.NewReader(sealed[:cut]), iotest.ErrReader(io.ErrUnexpectedEOF)), terms.Secret)
		if err == nil {
			_, err = io.ReadAll(d.Content)
		}
		expect(t, fmt.Sprint("cut at ", cut), err, io.ErrUnexpectedEOF)
	}
}

func TestTheForm(t *testing.T) {
	f, h := newFolder(t)
	cut := parcel{"cut.txt", strings.Repeat("c", 500)}.form()
	cut.Body = io.NopCloser(io.LimitReader(cut.Body, cut.ContentLength-200))
	for _, c := range []struct {
		request *http.Request
		status  int
		says    string
	}{
		{httptest.NewRequest(http.MethodGet, "/", nil), 200, "up to 1.0 kB"},
		{parcel{"Tom & Jo's.txt", "one"}.form(), 200, "Delivered: <bdi>Tom &amp; Jo&#39;s.txt"},
		{parcel{"Tom & Jo's.txt", "one"}.form(), 200, "Delivered: <bdi>Tom &amp; Jo&#39;s.txt"}, // a reload
		{parcel{"Tom & Jo's.txt", "two"}.form(), 200, "Delivered: <bdi>Tom &amp; Jo&#39;s.txt"},
		{parcel{"On %22Ulysses%22.txt", "3"}.form(), 200, "Delivered: <bdi>On _Ulysses_.txt"}, // as a browser spells quotes
		{parcel{"large.txt", strings.Repeat("x", 1001)}.form(), 413, "too large"},
		{parcel{"huge.txt", strings.Repeat("x", 1e5)}.form(), 413, "too large"},
		{parcel{"", ""}.form(), 400, "Choose one first"},
		{httptest.NewRequest(http.MethodPost, "/", strings.NewReader("a=b")), 400, "Choose one first"},
		{cut, 422, "Only a part of your file has come"},
	} {
		if status, page := ask(h, c.request); status != c.status || !strings.Contains(page, c.says) || strings.Contains(page, "<script") {
			t.Errorf("got %d, want %d and %q:\n%s", status, c.status, c.says, page)
		}
	}
	expectFiles(t, f, "Tom & Jo's.txt=one", "Tom & Jo's (2).txt=two", "On _Ulysses_.txt=3")
}

func TestVisitorsLearnNothingOfOtherDeliveries(t *testing.T) {
	f, h := newFolder(t)
	secret := parcel{"secret.txt", strings.Repeat("s", 900)}
	visit := func() (seen string) {
		for _, path := range []string{"/", "/secret.txt", "/.wick-inbox/receipts/", "/" + secret.id().String(), deliveriesPath, deliveriesPath + ID{}.String()} {
			seen += fmt.Sprint(ask(h, httptest.NewRequest(http.MethodGet, path, nil)))
		}
		own := parcel{"secret.txt", fmt.Sprint(home.RandomKey())}
		seen += fmt.Sprint(ask(h, own.form()))
		return regexp.MustCompile(`value="\w+"`).ReplaceAllString(seen, "")
	}
	before := visit()
	check(t, secret.send(h))
	if after := visit(); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
	check(t, os.RemoveAll(f.counted))
	if seen := visit(); strings.Contains(seen, f.counted) || strings.Contains(seen, "Delivered") {
		t.Errorf("with no folder, a visitor sees:\n%s", seen)
	}
	expect(t, "sending to a folder that has gone", secret.send(h), ErrUnavailable)
	expectFiles(t, f)
}

func TestLimits(t *testing.T) {
	f, first := newFolder(t)
	for _, h := range []*Handler{first, spoolHandler(NewSpool(Machine, t.TempDir()))} {
		large := parcel{"large", strings.Repeat("x", 2500)}
		expect(t, "a large file", large.send(h), ErrTooLarge)
		byForm, _ := ask(h, parcel{"large", strings.Repeat("x", 1001)}.form())
		if unasked := put(h, large.id(), large.sealed()); unasked != 413 || byForm != 413 {
			t.Errorf("a large file gets %d unasked, and %d by the form", unasked, byForm)
		}
		largest := parcel{"0", strings.Repeat("x", 1000)}
		check(t, largest.send(h))
		for n := 1; (parcel{fmt.Sprint(n), strings.Repeat("x", 600)}).send(h) == nil; n++ {
			if n > 3 {
				t.Fatal("the inbox outgrows its room")
			}
		}
		tiny := parcel{"tiny", "x"}
		expect(t, "a file that would just fit", tiny.send(h), ErrFull)
		if status := put(h, tiny.id(), tiny.sealed()); status != 507 {
			t.Errorf("unasked, it gets %d", status)
		}
		if status, form := ask(h, httptest.NewRequest(http.MethodGet, "/", nil)); status != 200 || !strings.Contains(form, "This inbox is full") {
			t.Errorf("the form does not warn: %d %s", status, form)
		}
		expect(t, "a repeat at a full inbox", largest.send(h), nil)
	}
	check(t, os.Remove(filepath.Join(f.counted, "0")))
	expect(t, "after room was made", parcel{"tiny", "x"}.send(first), nil)
	if _, form := ask(first, httptest.NewRequest(http.MethodGet, "/", nil)); strings.Contains(form, `<p role="alert">`) {
		t.Errorf("the form still warns: %s", form)
	}
}

func TestUploadsAtOnceShareTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFolder(t)
		f.margin = 0
		outcomes := make(chan error)
		for n := range 5 {
			content, w := io.Pipe()
			go func() { outcomes <- f.take(Delivery{Name: fmt.Sprint(n), Content: content}, terms) }()
			_, _ = w.Write(make([]byte, 1000))
			synctest.Wait()
			time.AfterFunc(time.Second, func() { w.Close() })
		}
		for _, want := range []error{ErrFull, ErrFull, nil, nil, nil} {
			expect(t, "an upload", <-outcomes, want)
		}
	})
}

func TestAFolderAndASpoolAnswerAlike(t *testing.T) {
	f, first := newFolder(t)
	earlier, over := parcel{"earlier", "text"}, parcel{"over", strings.Repeat("x", 1001)}
	check(t, earlier.send(first))
	probe := func(h *Handler) string {
		seen := fmt.Sprint(ask(h, httptest.NewRequest(http.MethodGet, deliveriesPath+earlier.id().String(), nil)))
		for _, body := range [][]byte{nil, []byte("junk"), make([]byte, 2024), make([]byte, 2025), earlier.sealed(), over.sealed()[:500], over.sealed()} {
			seen += fmt.Sprint(" ", put(h, over.id(), body))
		}
		return seen
	}
	if on, off := probe(first), probe(spoolHandler(NewSpool(Machine, t.TempDir()))); on != off {
		t.Errorf("the folder answers %s\nand the spool %s", on, off)
	}
	expectFiles(t, f, "earlier=text", "over="+over.text, "damaged delivery.txt=Somebody has sent a file that does not open.\n")
}

func TestUnfinishedUploadsDoNotMeasureWhatIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFolder(t)
		measure := func() (taken int) {
			for range 10 {
				content, w := io.Pipe()
				go func() { content.CloseWithError(f.take(Delivery{Content: content}, terms)) }()
				defer synctest.Wait()
				defer w.CloseWithError(io.ErrClosedPipe)
				_, _ = w.Write(make([]byte, 399))
				n, _ := w.Write([]byte{0})
				taken += n
				synctest.Wait() // a write returns before its byte is charged
			}
			return taken
		}
		before := measure()
		check(t, f.take(parcel{"other", strings.Repeat("x", 900)}.delivery(), terms))
		if after := measure(); after != before || before != 7 {
			t.Errorf("%d uploads fit before another's delivery, and %d after", before, after)
		}
	})
}

func TestFillingAnInboxDoesNotMeasureWhatIsStored(t *testing.T) {
	f, _ := newFolder(t)
	fullAt := map[int]bool{}
	for range 40 { // one in 10^15 runs meets fewer than three of the five sizes
		size := 1750
		for ; os.WriteFile(filepath.Join(f.counted, "all"), make([]byte, size), 0o600) == nil && f.admit(terms.InboxLimits) == nil; size += 50 {
			if size > 2000 {
				t.Fatal("the inbox outgrows its room")
			}
		}
		fullAt[size] = true
	}
	if len(fullAt) < 3 || fullAt[1750] {
		t.Errorf("it is full at %v", fullAt)
	}
}

func TestNothingIsSentToAKeyThatTheOwnerHasNotSigned(t *testing.T) {
	spool := NewSpool(Machine, t.TempDir())
	own := (&home.BlockKey{Key: home.Key(claim.ServingKey{2})}).InboxKeys() // a follower signs with all that it has
	for _, key := range []home.SealingKey{own.SealingKey, {Public: own.Public, Signature: terms.Signature}} {
		h := spoolHandler(spool)
		h.Terms.SealingKey = key
		expect(t, "another key", parcel{"a", "text"}.send(h), ErrForgedKey)
	}
	if kept, _ := spool.List(); len(kept) > 0 {
		t.Errorf("it was given %v", kept)
	}
	expect(t, "an ordinary site", parcel{"a", "text"}.send(http.NotFoundHandler()), ErrNoInbox)
}

func TestADamagedCopyIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool, p := NewSpool(Machine, t.TempDir()), parcel{"a", "text"}
		err := Send(t.Context(), Target{dialTo(spoolHandler(spool)), theClaim, func() {}}, p.id(), parcel{"a", "test"}.delivery(), 4)
		synctest.Wait()
		if kept, _ := spool.List(); !errors.Is(err, ErrDamaged) || len(kept) > 0 {
			t.Errorf("got %v, and the spool has %v", err, kept)
		}
	})
}

func TestASpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool := NewSpool(Machine, t.TempDir())
		second := spoolHandler(spool)
		sent, posted, both := parcel{"sent.txt", "by command"}, parcel{"posted.txt", "by the form"}, parcel{"both.txt", "to both"}
		check(t, errors.Join(sent.send(second), both.send(second)))
		ask(second, posted.form())
		put(second, ID{1}, sent.sealed()) // the same again under another ID
		expectSpooled := func(want int) {
			t.Helper()
			spool.Expire()
			kept, err := spool.List()
			if err != nil || len(kept) != want {
				t.Fatalf("the spool has %d, want %d: %v", len(kept), want, err)
			}
			for _, d := range kept {
				if sealed, _ := os.ReadFile(d.path); regexp.MustCompile(`(sent|posted)\.txt|by command|by the form`).Match(sealed) {
					t.Errorf("the spool can read %q", sealed)
				}
			}
		}
		collect := func(into *Folder, limits home.InboxLimits, collected, remaining int) {
			t.Helper()
			got, err := new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), into, Terms{InboxLimits: limits, InboxKeys: terms.InboxKeys}, false)
			if got.Collected != collected || len(got.Remaining) != remaining || (err != nil) != (remaining > 0) || got.Damaged+remaining == 0 {
				t.Fatalf("got %+v, %v", got, err)
			}
		}
		run := func(span time.Duration) { // as a router does
			for range span / time.Hour {
				spool.Expire()
				time.Sleep(time.Hour)
			}
		}
		f, first := newFolder(t)
		check(t, both.send(first))
		collect(f, home.InboxLimits{Largest: 5, Room: 10}, 0, 3)
		time.Sleep(2 * Kept)
		expectSpooled(4) // the clock may have leapt
		run(2 * Kept)
		expectSpooled(3) // only what was collected has gone
		collect(f, home.InboxLimits{Largest: 5, Room: 3000}, 2, 0)
		collect(f, terms.InboxLimits, 0, 0)
		check(t, sent.send(first))
		expectFiles(t, f, "sent.txt=by command", "posted.txt=by the form", "both.txt=to both")

		run(Kept - time.Hour)
		expectSpooled(3)
		replacement, _ := newFolder(t)
		collect(replacement, terms.InboxLimits, 2, 0)
		time.Sleep(2 * time.Hour)
		expectSpooled(0)

		_, err := new(Collector).Collect(t.Context(), dialTo(spool.ForCollector()), f, terms, true)
		check(t, err)
		expect(t, "after the last collection", parcel{"late", "late"}.send(second), ErrUnavailable)
	})
}

func TestACollectionTakesFewRoundTripsAndNamesWhatItLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFolder(t)
		f.disk = inboxtest.NewDisk(1)
		spool, roomy := NewSpool(f.disk, t.TempDir()), Terms{InboxLimits: home.InboxLimits{Largest: 1000, Room: 1e6}, InboxKeys: terms.InboxKeys}
		check(t, spool.Check())
		for n := range 40 {
			check(t, spool.take(parcel{fmt.Sprint(n), "text"}.delivery(), roomy))
		}
		far := dialTo(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second)
			spool.ForCollector().ServeHTTP(w, r)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
		defer cancel()
		if got, err := new(Collector).Collect(ctx, far, f, roomy, false); got.Collected != 32 || len(got.Remaining) != 8 || err == nil {
			t.Errorf("five round trips collect %d, and leave %d: %v", got.Collected, len(got.Remaining), err)
		}
		time.Sleep(time.Minute)
	})
}

func BenchmarkSend(b *testing.B) {
	for _, size := range []int{50e3, 50e6} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f, h := newFolder(b)
			h.Terms.InboxLimits = home.InboxLimits{Largest: 1e9, Room: 2e9}
			text := strings.Repeat("x", size)
			b.SetBytes(int64(size))
			for n := 0; b.Loop(); n++ {
				check(b, parcel{fmt.Sprint(n), text}.send(h))
				check(b, os.Remove(filepath.Join(f.counted, fmt.Sprint(n))))
			}
		})
	}
}
