package folder

import (
	"crypto/sha256"
	"io"
	"sync"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/markdown"
	"lanternwick.org/wick/internal/core/edition"
)

// One list or feed reads at most so many texts and bytes for their titles. Further texts go by their names until a later one has read them.
const mostTitleReads, mostTitleBytes = 500, 16 << 20

// titles are those of Markdown texts, by their sums. So a title comes only from bytes that are published.
type titles map[filelist.Sum]string

// A titleMemo has the titles that have been read, of at most twice as many texts as a feed lists.
type titleMemo struct {
	sync.Mutex
	known titles
}

func (m *titleMemo) get(sum filelist.Sum) (title string, known bool) {
	m.Lock()
	defer m.Unlock()
	title, known = m.known[sum]
	return title, known
}

func (m *titleMemo) put(sum filelist.Sum, title string) {
	m.Lock()
	defer m.Unlock()
	if m.known == nil || len(m.known) >= 2*filelist.MaxFeedEntries {
		m.known = titles{}
	}
	m.known[sum] = title
}

func entriesOf(children []edition.Found) (files []filelist.Entry) {
	for _, child := range children {
		if child.Content.Kind == edition.File {
			files = append(files, entryOf(child.Name, child.Content))
		}
	}
	return files
}

func (v *view) titlesOf(files []filelist.Entry) titles {
	found, in := titles{}, &directoryFiles{}
	defer in.close()
	reads, bytes := mostTitleReads, int64(mostTitleBytes)
	for _, e := range files {
		if e.Size > markdown.MaxSize || !isMarkdown(e.Name) {
			continue
		}
		title, known := v.titles.get(e.Sum)
		if !known && reads > 0 && bytes > 0 {
			reads, bytes = reads-1, bytes-e.Size
			if text := make([]byte, e.Size); v.readPlain(text, e, in) || v.readExact(text, e) {
				v.errand.aside(elsewhere, func() { title = markdown.Title(text) })
				v.titles.put(e.Sum, title)
			}
		}
		found[e.Sum] = title
	}
	return found
}

// readExact is readPlain for a folder that is not watched.
func (v *view) readExact(text []byte, e filelist.Entry) bool {
	file, err := v.exact(e)
	if err != nil {
		return false
	}
	defer file.close()
	_, err = io.ReadFull(file.reader(), text)
	return err == nil && sha256.Sum256(text) == e.Sum
}
