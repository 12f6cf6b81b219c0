# inbox-form-checks-nothing

State: open. Rank 2. Harm: exposure.

An inbox's form sends a file that names its author without a warning, and a second router can read what comes by it.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/inbox.md) but on no list of bugs.

**Cause.** The check and the sealing are in `wick send`, and a browser's upload passes neither.

**Tried.** No fix yet.

**Test.** `inbox.TestTheFormStopsAtAFileThatNamesItsAuthor` is expected to fail. It does not cover the second router.
