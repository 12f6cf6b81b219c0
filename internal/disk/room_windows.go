package disk

import "golang.org/x/sys/windows"

// Room returns how many bytes the disk that holds a directory has free for this user, and how many it has in all.
func Room(path string) (free, total int64, err error) {
	var available, all uint64
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &available, &all, nil)
	}
	return int64(available), int64(all), err
}

// TakesFewFiles is false, since this system does not count them.
func TakesFewFiles(string) bool { return false }
