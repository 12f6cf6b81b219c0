package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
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
// It asks only for attributes, so it neither waits for an editor that has the file open, nor makes that editor's save fail.
func StampIn(directory *os.File, name string) (Stamp, error) {
	path := filepath.Join(directory.Name(), name)
	wide, err := windows.UTF16PtrFromString(path)
	var handle windows.Handle
	if err == nil {
		handle, err = windows.CreateFile(wide, windows.FILE_READ_ATTRIBUTES, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE|windows.FILE_SHARE_DELETE,
			nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS|windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	}
	if err != nil {
		return Stamp{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(handle), path)
	defer file.Close()
	switch info, err := file.Stat(); {
	case err != nil:
		return Stamp{}, err
	case info.Mode().Type() == fs.ModeSymlink:
		return Stamp{Type: fs.ModeSymlink}, nil
	case !info.IsDir() && !IsFile(info):
		return Stamp{Type: fs.ModeIrregular}, nil
	}
	return StampOf(file)
}

// IsFile reports whether info is that of an ordinary file. That includes one in a cloud's folder, which Go calls irregular, as it does a junction.
func IsFile(info fs.FileInfo) bool {
	data, ok := info.Sys().(*syscall.Win32FileAttributeData)
	return info.Mode().IsRegular() || ok && info.Mode().Type() == fs.ModeIrregular && data.FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY == 0
}
