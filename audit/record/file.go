package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
)

// Writer appends entries to a file, each in one write, so that a record
// outlasts its process.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Append opens a record for writing.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	return &Writer{file: file}, err
}

// Add writes an entry. Close reports a failure.
func (w *Writer) Add(e Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, json.NewEncoder(w.file).Encode(e))
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Record is the entries of one or more machines. Faults, holdings and
// censuses are in order of time.
type Record struct {
	Settings []Setting
	Faults   []Fault
	Holdings []Holding
	Censuses []Census
	Requests []Request
	Arrivals []Arrival
	Receipts []Receipt
	Traces   []Traces

	Revocations []Revocation
	Stocks      []Stock
	Usages      []Usage

	Edits      []Edit
	Followings []Following
	Readings   []Reading
	Copies     []Copy
	Glimpses   []Glimpse

	Sendings     []Sending
	Finds        []Find
	Invitations  []Invitation
	Joinings     []Joining
	Restorations []Restoration
}

// Read merges record files.
func Read(paths ...string) (*Record, error) {
	r := &Record{}
	for _, path := range paths {
		if err := r.readFile(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	slices.SortStableFunc(r.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(r.Holdings, func(a, b Holding) int { return cmp.Compare(a.Begin, b.Begin) })
	slices.SortStableFunc(r.Censuses, func(a, b Census) int { return cmp.Compare(a.End, b.End) })
	return r, nil
}

func (r *Record) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var e Entry
		if err := lines.Decode(&e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if e.Setting != nil && e.Setting.Version != Version {
			return fmt.Errorf("the record has format %d, and this program reads %d", e.Setting.Version, Version)
		}
		collect(&r.Settings, e.Setting)
		collect(&r.Faults, e.Fault)
		collect(&r.Holdings, e.Holding)
		collect(&r.Censuses, e.Census)
		collect(&r.Requests, e.Request)
		collect(&r.Arrivals, e.Arrival)
		collect(&r.Receipts, e.Receipt)
		collect(&r.Traces, e.Traces)
		collect(&r.Revocations, e.Revocation)
		collect(&r.Stocks, e.Stock)
		collect(&r.Usages, e.Usage)
		collect(&r.Edits, e.Edit)
		collect(&r.Followings, e.Following)
		collect(&r.Readings, e.Reading)
		collect(&r.Copies, e.Copy)
		collect(&r.Glimpses, e.Glimpse)
		collect(&r.Sendings, e.Sending)
		collect(&r.Finds, e.Find)
		collect(&r.Invitations, e.Invitation)
		collect(&r.Joinings, e.Joining)
		collect(&r.Restorations, e.Restoration)
	}
}

func collect[T any](list *[]T, item *T) {
	if item != nil {
		*list = append(*list, *item)
	}
}
