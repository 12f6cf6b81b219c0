package disk

import "syscall"

// anySize is a flag that os.OpenFile adds and os.Root does not. Without it a 32-bit program cannot use a file of 2 GiB.
const anySize = syscall.O_LARGEFILE
