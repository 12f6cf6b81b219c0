package home

// syncDir does nothing: Windows cannot sync a directory, and NTFS journals a rename.
func syncDir(string) error { return nil }

// checkOwner does nothing: on Windows, new files take the rights of their directory.
func checkOwner(string) error { return nil }
