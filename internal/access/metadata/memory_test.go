package metadata

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"runtime"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

// weighed notes the most memory that is in use while a file is being read.
type weighed struct {
	io.ReaderAt
	reads int
	most  uint64
}

func inUse() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (w *weighed) ReadAt(p []byte, at int64) (int, error) {
	if w.reads++; w.reads%1000 == 0 && w.reads <= 10_000 {
		w.most = max(w.most, inUse())
	}
	return w.ReaderAt.ReadAt(p, at)
}

func TestAZIPOfManyFilesIsExaminedInBoundedMemory(t *testing.T) {
	long.Heavy(t)
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for n := range 500_000 {
		if _, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprint(n)}); err != nil {
			t.Fatal(err)
		}
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	before := inUse()
	file := &weighed{ReaderAt: bytes.NewReader(packed.Bytes()), most: before}
	if traces := Find("a.zip", io.NewSectionReader(file, 0, int64(packed.Len()))); !traces.Unread {
		t.Error("it passes for examined")
	}
	if took := (file.most - before) >> 20; took > 64 {
		t.Errorf("it took %d MiB", took)
	}
}
