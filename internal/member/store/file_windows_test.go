package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/windows"
)

func TestAReaderAndAWriterWaitForEachOtherOnWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), StateFile)
	if err := WriteFile(path, []byte("old")); err != nil {
		t.Fatal(err)
	}
	reader, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { reader.Close() })
	if err := WriteFile(path, []byte("new")); err != nil {
		t.Fatal(err)
	}
	// This is how a rename holds a file.
	renaming, err := windows.CreateFile(windows.StringToUTF16Ptr(path), windows.DELETE, windows.FILE_SHARE_READ, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { _ = windows.CloseHandle(renaming) })
	if data, err := ReadOptional(path); string(data) != "new" {
		t.Errorf("%q: %v", data, err)
	}
}
