package workload

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
)

// MaxFileBytes limits a file after decompression.
const MaxFileBytes = 256 << 20

// Open reads and validates a file, which is gzipped if its name ends in .gz.
func Open(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var source io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if source, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	data, err := io.ReadAll(io.LimitReader(source, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads and validates a workload. Unknown and missing fields are errors.
func Parse(data []byte) (*Workload, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("a workload may have %d MiB at most", MaxFileBytes>>20)
	}
	w := new(Workload)
	err := unmarshalObject(data, map[string]any{
		"format": &w.Format, "name": &w.Name, "duration_ms": &w.Duration, "routers": &w.Routers,
		"observers": &w.Observers, "links": &w.Links, "blocks": &w.Blocks, "loads": &w.Loads, "events": &w.Events,
		"spikes": &w.Spikes, "notices": &w.Notices, "hours": &w.Hours,
		"shared_uplinks": &w.SharedUplinks, "unknown_uplinks": &w.UnknownUplinks, "advised": &w.Advised,
	}, "spikes", "notices", "hours", "shared_uplinks", "unknown_uplinks", "advised")
	if err != nil {
		return nil, err
	}
	if err := w.Validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// UnmarshalJSON refuses unknown and missing keys.
func (l *Load) UnmarshalJSON(data []byte) error {
	fields := map[string]any{
		"documents": &l.Documents, "document_zipf": &l.DocumentZipf, "unique_percent": &l.UniquePercent, "text_percent": &l.TextPercent,
		"ramp_ms": &l.Ramp, "later_percent": &l.LaterPercent, "later_after_ms": &l.LaterAfter, "lead_ms": &l.Lead, "tail_ms": &l.Tail,
	}
	optional := slices.Collect(maps.Keys(fields))
	maps.Copy(fields, map[string]any{
		"name": &l.Name, "start_ms": &l.Start, "end_ms": &l.End, "per_s": &l.PerS, "blocks": &l.Blocks,
		"zipf": &l.Zipf, "sizes": &l.Sizes, "deadline_ms": &l.Deadline, "seed": &l.Seed,
	})
	if err := unmarshalObject(data, fields, optional...); err != nil {
		return fmt.Errorf("load %.40s: %w", data, err)
	}
	return nil
}

func unmarshalObject(data []byte, fields map[string]any, optional ...string) error {
	var object map[string]json.RawMessage
	if err := json.Unmarshal(data, &object); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if fields[key] == nil {
			return fmt.Errorf("unknown field %q", key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		value, present := object[key]
		if !present && slices.Contains(optional, key) {
			continue
		}
		if !present || string(value) == "null" {
			return fmt.Errorf("field %q is missing", key)
		}
		if err := json.Unmarshal(value, fields[key]); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}

// Encode is the inverse of Parse.
func (w *Workload) Encode() []byte {
	full := *w
	full.Observers, full.Blocks = orEmpty(w.Observers), orEmpty(w.Blocks)
	full.Loads, full.Events = orEmpty(w.Loads), orEmpty(w.Events)
	data, err := json.Marshal(&full)
	if err != nil {
		panic(err) // only a zipf that is not a number can cause this, and Validate refuses it
	}
	return append(data, '\n')
}

// Digest identifies the content, whatever the layout of its file.
func (w *Workload) Digest() string {
	sum := sha256.Sum256(w.Encode())
	return hex.EncodeToString(sum[:8])
}

// Save writes a file that Open reads.
func (w *Workload) Save(path string) error {
	data := w.Encode()
	if strings.HasSuffix(path, ".gz") {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err := packer.Write(data)
		if err := errors.Join(err, packer.Close()); err != nil {
			return err
		}
		data = packed.Bytes()
	}
	return os.WriteFile(path, data, 0o644)
}
