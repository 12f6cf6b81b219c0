# visitors-end-a-go-server

State: fixed. Rank 3. Harm: availability.

A Go web server on `mesh.Listen` ended for good once idle visitors had used up its descriptors.

**Found by.** An independent test of the Go package, by a model.

**Cause.** Each `Accept` opens a socket. When that failed, the package could not open the router's lock either, and returned an error that `net/http` does not take for temporary.

**Fix.** A lack of descriptors is returned as it is.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `control.TestAcceptingWithoutDescriptorsIsATemporaryFailure`.
