# inbox-form-checks-nothing

State: not shown. Rank 2. Harm: exposure.

An inbox's form sends a file that names its author without a warning, and a second router can read what comes by it.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/inbox.md) but on no list of bugs.

**Cause.** The check and the sealing are in `wick send`, and a browser's upload passes neither.

**Why no test shows it.** The manual states this behaviour, so it is not in doubt. Only the test is missing.
