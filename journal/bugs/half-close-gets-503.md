# half-close-gets-503

State: fixed. Rank 2. Harm: availability.

A reader that closed its sending side behind its request got 503 for a page that had just been edited.

**Found by.** An independent check of a record against the promises, by a model, on real routers.

**Cause.** Go's web server ends a request's context at a half-close, and the folder waited under that context for the edit to count as published.

**Fix.** A reader's request waits until its connection breaks. The metrics page had the same mistake.

**Cost.** A reader who leaves in good order is waited for to the end.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAReaderWhoHalfClosesGetsAFreshEdit`.
