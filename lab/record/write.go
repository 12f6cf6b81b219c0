package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"lanternwick.org/wick/lab/workload"
)

const (
	journalName    = "journal-%d.gz"
	journalPattern = "journal-*.gz"
	workloadName   = "workload.json.gz"
	// workloadCopies machines keep the workload, so that the report survives losing one of them.
	workloadCopies = 3
)

// Writer appends to a journal: gzipped lines, each a kind and a JSON object. It is safe for
// concurrent use, and keeps its first error for Flush and Close.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	packer *gzip.Writer
	err    error
}

// Create starts a machine's journal in dir, replacing any that this machine left there.
func Create(dir string, w *workload.Workload, h Header) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if h.Machine < workloadCopies {
		if err := w.Save(filepath.Join(dir, workloadName)); err != nil {
			return nil, err
		}
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf(journalName, h.Machine)))
	if err != nil {
		return nil, err
	}
	h.Version, h.Workload, h.Machines = Version, w.Digest(), max(h.Machines, 1)
	writer := &Writer{file: file, packer: gzip.NewWriter(file)}
	writer.Add(h)
	return writer, writer.Flush()
}

// Add appends an entry.
func (w *Writer) Add(e Entry) {
	data, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = fmt.Fprintf(w.packer, "%s %s\n", e.kind(), data)
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush makes the entries so far readable even if the process dies.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.packer.Flush())
}

// Close ends the file. Add an End first if the run was complete.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.packer.Close(), w.file.Close())
}
