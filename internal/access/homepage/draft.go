package homepage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"html/template"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/manuscript"
	"lanternwick.org/wick/internal/access/markdown"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// thePage is what a document has become on screen.
var thePage = subject{func(_ *home.State, form url.Values) any {
	page, _ := convert(form) // the button then fails for the same reason
	return fmt.Sprintf("%s %x", page.Name, sha256.Sum256(page.Text))
}, "That document has changed since its page was shown."}

// earlierPage is the one that a document's new page would replace.
var earlierPage = subject{func(_ *home.State, form url.Values) any {
	page, _ := convert(form)                                                          // the button then fails for the same reason
	there, _ := os.ReadFile(filepath.Join(filepath.Dir(form.Get("path")), page.Name)) // and so it does if that cannot be read
	return sha256.Sum256(there)
}, "The page that would be replaced has changed meanwhile."}

// theFile is one that is to be sent, with all that it gives away.
var theFile = subject{func(_ *home.State, form url.Values) any {
	traces, _ := tracesOf(form.Get("path")) // the command refuses what cannot be read
	return traces
}, "That file names something else than the page has shown."}

func withFile(path string, use func(*io.SectionReader) error) error {
	if info, err := os.Stat(path); err == nil && !disk.IsFile(info) { // a pipe would never open
		return errors.New("it is not a file")
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, 0, info.Size()))
}

func tracesOf(path string) (traces metadata.Traces, err error) {
	err = withFile(path, func(file *io.SectionReader) error {
		traces = metadata.Find(filepath.Base(path), file)
		return nil
	})
	return traces, err
}

// convert makes a page of the document at the field "path", which may name the pen names in "pen". Readers will see its path from the folder "in".
func convert(form url.Values) (page manuscript.Page, err error) {
	seen, err := filepath.Rel(form.Get("in"), form.Get("path"))
	if err != nil {
		seen = filepath.Base(form.Get("path"))
	}
	err = withFile(form.Get("path"), func(file *io.SectionReader) (err error) {
		page, err = manuscript.Convert(seen, file, form["pen"])
		return err
	})
	return page, err
}

// A draft is the page that a document would become. Nothing has been written.
type draft struct {
	manuscript.Page
	Document string
	Err      error
	HTML     template.HTML
	Keep     template.URL // saves it beside the document, or sends it
	Replace  template.URL // saves it in the place of another page of its name, if there is one
}

// Draft is for a site if the field "site" names one, and otherwise for sending.
func (v *view) Draft() draft {
	form := v.request.Form
	d := draft{Document: filepath.Base(form.Get("path"))}
	fields := []string{"path", form.Get("path")}
	for _, name := range form["pen"] {
		fields = append(fields, "pen", name)
	}
	// The digest comes first, so that a change between the two is refused.
	if d.Keep = v.Action("send-page", fields...); form.Has("site") {
		d.Keep = v.Action("save-page", append(fields, "site", form.Get("site"))...)
		d.Replace = v.Action("replace-page", append(fields, "site", form.Get("site"))...)
	}
	if d.Page, d.Err = convert(form); d.Err != nil {
		return d
	}
	if there, err := os.ReadFile(filepath.Join(filepath.Dir(form.Get("path")), d.Name)); err != nil || bytes.Equal(there, d.Text) {
		d.Replace = ""
	}
	var page bytes.Buffer
	if markdown.Render(&page, d.Text) != nil {
		d.Err = manuscript.ErrTooLarge
	}
	// The renderer lets no markup through. Its links are disarmed, since this page must lead nowhere unasked.
	d.HTML = template.HTML(strings.ReplaceAll(page.String(), `<a href="`, `<a title="`))
	return d
}

// With returns the address of this page with one more field.
func (v *view) With(field, value string) template.URL {
	return template.URL(v.Name + "?" + v.request.URL.RawQuery + "&" + url.Values{field: {value}}.Encode())
}

// savePage writes beside the document, and replaces no file.
func savePage(_ context.Context, _ Member, _ Command, form url.Values) Result {
	page, err := convert(form)
	if err != nil {
		return Result{Err: err}
	}
	pathOf := func(stem string) string { return filepath.Join(filepath.Dir(form.Get("path")), stem+".md") }
	wanted := pathOf(strings.TrimSuffix(page.Name, ".md"))
	path := pathOf(naming.Unused(strings.TrimSuffix(page.Name, ".md"), func(stem string) bool {
		there, _ := os.ReadFile(pathOf(stem)) // what cannot be read is not the same
		return disk.Seen(pathOf(stem)) && !bytes.Equal(there, page.Text)
	}))
	err = writeNew(path, bytes.NewReader(page.Text))
	if errors.Is(err, fs.ErrExist) { // it has this text, and so is the page of the document as it is now
		err = os.Chtimes(path, time.Time{}, time.Now())
	}
	if err != nil {
		return Result{Err: err}
	}
	said := fmt.Sprintf("It is the file %s. Your document is unchanged.", filepath.Base(path))
	if path != wanted {
		said += fmt.Sprintf("\n%s was there already, and is unchanged too.", page.Name)
	}
	return Result{Said: said}
}

// replacePage keeps the earlier page under a name that is never published, since the member may have edited it.
func replacePage(_ context.Context, _ Member, _ Command, form url.Values) Result {
	page, err := convert(form)
	if err != nil {
		return Result{Err: err}
	}
	path := filepath.Join(filepath.Dir(form.Get("path")), page.Name)
	earlier, err := os.ReadFile(path)
	if err != nil {
		return Result{Err: err}
	}
	unused := func(ending string) string {
		return filepath.Join(filepath.Dir(path), naming.Unused(page.Name, func(stem string) bool { return disk.Seen(filepath.Join(filepath.Dir(path), stem+ending)) })+ending)
	}
	kept, next := unused(".bak"), unused(".tmp")
	if err = writeNew(kept, bytes.NewReader(earlier)); err == nil {
		err = writeNew(next, bytes.NewReader(page.Text))
	}
	if err == nil {
		err = os.Rename(next, path)
	}
	if err != nil {
		return Result{Err: err}
	}
	return Result{Said: fmt.Sprintf("The earlier text is in %s, which readers do not get. Your document is unchanged.", filepath.Base(kept)), Names: []string{filepath.Base(kept)}}
}

// pageOf returns the name of the page beside a document that has its name, with or without its authors', and is no older. It may be "".
func pageOf(document string, authors []string) string {
	saved, err := os.Stat(document)
	if err != nil {
		return ""
	}
	for _, struck := range [][]string{nil, authors} {
		name := manuscript.PageName(filepath.Base(document), struck)
		if made, err := os.Stat(filepath.Join(filepath.Dir(document), name)); err == nil && !made.ModTime().Before(saved.ModTime()) {
			return name
		}
	}
	return ""
}

func writeNew(path string, text io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, text)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// sendPage writes nothing beside the document, whose folder may be a site.
func sendPage(ctx context.Context, m Member, c Command, form url.Values) Result {
	page, err := convert(form)
	if err != nil {
		return Result{Err: err}
	}
	folder, end, err := outbox.Stage(m.Dir.Path(""))
	if err != nil {
		return Result{Err: err}
	}
	defer end()
	path := filepath.Join(folder, page.Name)
	if err := writeNew(path, bytes.NewReader(page.Text)); err != nil {
		return Result{Err: err}
	}
	c.Args = []string{"send", "--", path, form.Get("link")}
	return m.Run(ctx, c)
}

// A parcel is a file that the member has chosen to send.
type parcel struct {
	Path, Name string
	Traces     metadata.Traces
	Err        error
	Send       template.URL
}

// Parcel returns the file at the field "path".
func (v *view) Parcel() parcel {
	p := parcel{Path: v.Field("path"), Name: filepath.Base(v.Field("path")), Send: v.Action("send", "path", v.Field("path"))}
	p.Traces, p.Err = tracesOf(p.Path)
	return p
}
