# connect-succeeds-at-a-go-program-that-read-nothing

State: fixed. Rank 2. Harm: wrong answer.

`wick connect` exited with 0 although the Go program at the site had read none of a short upload.

**Found by.** An independent test of the Go package, by a model. It did so in 13 of 20 uploads.

**Cause.** The router gives a receipt once the program's socket is empty. The package read that socket through a buffer of 4 KiB, which took the visitor's bytes along with the router's reply.

**Fix.** An accepted connection takes no more from its socket than the program asks for, and the two bytes of the next length.

**Cost.** A system call for each byte of that reply, and one for each small `Read`.

**Tried and failed.** Telling the router at `Close` comes too late, since the receipt may have left by then.

**Test.** `control.TestWhatAProgramHasNotReadStaysInItsSocket`.
