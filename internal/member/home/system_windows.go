package home

// checkOwner does nothing: on Windows, new files take the rights of their directory.
func checkOwner(string) error { return nil }
