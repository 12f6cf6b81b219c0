package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/windows"
)

func TestAFileIsStampedWhileAnEditorHasItAloneOnWindows(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	path := windows.StringToUTF16Ptr(filepath.Join(directory.Name(), "essay"))
	editor, err := windows.CreateFile(path, windows.GENERIC_WRITE|windows.DELETE, 0, nil, windows.CREATE_NEW, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer windows.CloseHandle(editor) //nolint:errcheck // the test is over
	if stamp, err := StampIn(directory, "essay"); err != nil || !stamp.Type.IsRegular() || stamp.File == 0 {
		t.Errorf("%+v: %v", stamp, err)
	}
	if _, err := StampIn(directory, "none"); !Absent(err) {
		t.Errorf("a missing file gives %v", err)
	}
}

// reparsed describes a reparse point as Go does.
type reparsed struct {
	fs.FileInfo
	mode       fs.FileMode
	attributes uint32
}

func (r reparsed) Mode() fs.FileMode { return r.mode }

func (r reparsed) Sys() any {
	return &syscall.Win32FileAttributeData{FileAttributes: r.attributes | windows.FILE_ATTRIBUTE_REPARSE_POINT}
}

func TestACloudsFileIsOneAndALinkIsNoneOnWindows(t *testing.T) {
	cloud, junction, link := reparsed{mode: fs.ModeIrregular}, reparsed{mode: fs.ModeIrregular, attributes: windows.FILE_ATTRIBUTE_DIRECTORY}, reparsed{mode: fs.ModeSymlink}
	if !IsFile(cloud) || IsFile(junction) || IsFile(link) {
		t.Error(IsFile(cloud), IsFile(junction), IsFile(link))
	}
}
