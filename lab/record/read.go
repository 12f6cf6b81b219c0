package record

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// Run is the journals of one run, in order of machine. Some machines may be missing.
type Run struct {
	Workload *workload.Workload
	Journals []*Journal
}

// Journal is what one machine wrote.
type Journal struct {
	Header     Header
	Fetches    []Fetch
	Deliveries []Delivery
	Samples    []Sample
	Carried    []Carried
	Strains    []Strains
	Doors      []Doors
	Heralds    []Heralds
	Outages    []Outage
	Loops      []Loops
	Saved      []Saved
	Views      []View
	Censuses   []Census
	Startups   []Startup
	Restarts   []Restart
	Returns    []Return
	Named      []Named
	Notes      []Note
	Ends       []End // empty if the machine stopped early
}

// Read gathers the journals in and below the folders, which must all be of one run.
func Read(dirs ...string) (*Run, error) {
	run := new(Run)
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, run.visit); err != nil {
			return nil, err
		}
	}
	if len(run.Journals) == 0 {
		return nil, fmt.Errorf("no %s in %v: name the --out folders of a run", journalPattern, dirs)
	}
	if run.Workload == nil {
		return nil, fmt.Errorf("no %s in %v: copy the run's workload there, gzipped", workloadName, dirs)
	}
	slices.SortFunc(run.Journals, func(a, b *Journal) int { return cmp.Compare(a.Header.Machine, b.Header.Machine) })
	first, digest := run.Journals[0].Header, run.Workload.Digest()
	for i, j := range run.Journals {
		h := j.Header
		if h.Workload != digest || h.Source != first.Source || h.Seed != first.Seed || h.Machines != first.Machines {
			return nil, fmt.Errorf("the journal of machine %d is from a different run: give each run its own folder", h.Machine)
		}
		if i > 0 && run.Journals[i-1].Header.Machine == h.Machine {
			return nil, fmt.Errorf("there are two journals of machine %d: name the folders of one run, each once", h.Machine)
		}
	}
	return run, nil
}

func (r *Run) visit(path string, entry fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	if entry.Name() == workloadName && r.Workload == nil {
		r.Workload, err = workload.Open(path)
		return err
	}
	if isJournal, _ := filepath.Match(journalPattern, entry.Name()); !isJournal {
		return nil
	}
	packed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	journal, err := parseJournal(packed)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.Journals = append(r.Journals, journal)
	return nil
}

// parseJournal accepts a file that was cut short, as a machine that died leaves it.
func parseJournal(packed []byte) (*Journal, error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	j, lines := new(Journal), bufio.NewReader(unpacker)
	for number := 1; ; number++ {
		line, err := lines.ReadBytes('\n')
		if number > 1 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			return j, nil
		}
		if err == nil {
			err = j.add(line)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if j.Header.Version != Version {
			return nil, fmt.Errorf("journal version %d is not supported: only %d is", j.Header.Version, Version)
		}
	}
}

func (j *Journal) add(line []byte) error {
	kind, data, _ := bytes.Cut(line, []byte(" "))
	switch string(kind) {
	case Header{}.kind():
		return json.Unmarshal(data, &j.Header)
	case Fetch{}.kind():
		return appendEntry(&j.Fetches, data)
	case Delivery{}.kind():
		return appendEntry(&j.Deliveries, data)
	case Sample{}.kind():
		return appendEntry(&j.Samples, data)
	case Carried{}.kind():
		return appendEntry(&j.Carried, data)
	case Strains{}.kind():
		return appendEntry(&j.Strains, data)
	case Doors{}.kind():
		return appendEntry(&j.Doors, data)
	case Heralds{}.kind():
		return appendEntry(&j.Heralds, data)
	case Outage{}.kind():
		return appendEntry(&j.Outages, data)
	case Loops{}.kind():
		return appendEntry(&j.Loops, data)
	case Saved{}.kind():
		return appendEntry(&j.Saved, data)
	case View{}.kind():
		return appendEntry(&j.Views, data)
	case Census{}.kind():
		return appendEntry(&j.Censuses, data)
	case Startup{}.kind():
		return appendEntry(&j.Startups, data)
	case Restart{}.kind():
		return appendEntry(&j.Restarts, data)
	case Return{}.kind():
		return appendEntry(&j.Returns, data)
	case Named{}.kind():
		return appendEntry(&j.Named, data)
	case Note{}.kind():
		return appendEntry(&j.Notes, data)
	case End{}.kind():
		return appendEntry(&j.Ends, data)
	}
	return fmt.Errorf("unknown kind of entry %.20q", kind)
}

func appendEntry[E Entry](list *[]E, data []byte) error {
	var entry E
	err := json.Unmarshal(data, &entry)
	*list = append(*list, entry)
	return err
}
