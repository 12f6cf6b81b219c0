package folder

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

func stampOf(file *os.File) (stamp, error) {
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
	return stamp{
		device: uint64(s.VolumeSerialNumber), file: uint64(s.FileIndexHigh)<<32 | uint64(s.FileIndexLow),
		size:     int64(s.FileSizeHigh)<<32 | int64(s.FileSizeLow),
		modified: basic.written.Nanoseconds(), changed: basic.changed.Nanoseconds(), links: uint64(s.NumberOfLinks),
	}, err
}
