package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

// StampOf returns an open file's stamp.
func StampOf(file *os.File) (Stamp, error) {
	var s windows.ByHandleFileInformation
	var basic struct { // FILE_BASIC_INFO
		_                          [0]int64
		created, accessed, written windows.Filetime
		changed                    windows.Filetime
		attributes, _              uint32
	}
	handle := windows.Handle(file.Fd())
	err := errors.Join(
		windows.GetFileInformationByHandle(handle, &s),
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))),
	)
	stamp := Stamp{
		File: uint64(s.FileIndexHigh)<<32 | uint64(s.FileIndexLow), Size: int64(s.FileSizeHigh)<<32 | int64(s.FileSizeLow),
		Modified: basic.written.Nanoseconds(), Changed: basic.changed.Nanoseconds(), Links: s.NumberOfLinks,
	}
	if s.FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY != 0 {
		stamp.Type = fs.ModeDir
	}
	return stamp, err
}

// StampIn returns the stamp of an entry in an open directory. It follows no link.
func StampIn(directory *os.File, name string) (Stamp, error) {
	path := filepath.Join(directory.Name(), name)
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return Stamp{}, err
	case info.Mode().Type() == fs.ModeSymlink:
		return Stamp{Type: fs.ModeSymlink}, nil
	case !info.IsDir() && !info.Mode().IsRegular():
		return Stamp{Type: fs.ModeIrregular}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return Stamp{}, err
	}
	defer file.Close()
	return StampOf(file)
}
