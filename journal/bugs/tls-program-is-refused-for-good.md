# tls-program-is-refused-for-good

State: fixed. Rank 2. Harm: availability.

A program that is no web server lost all its visitors, if one of its answers began like TLS or Go did not like its certificate. No release had this.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** An echo that had been sent the bytes 22 and 3 served none of five later visitors. Nor did a TLS program whose certificate had a negative serial number.

**Cause.** [A test that fails refuses](busy-tls-server-is-let-through.md). Every error counted as such a failure, and the refusal hit every visit.

**Fix.** Only silence, a failed connection or a hang-up leaves the test without a verdict. A refusal hits only visits that are answered with a server's hello, and a plain answer clears it.

**Cost.** A TLS program that hangs up on the router's hello without a word still needs `--insist`.

**Test.** `program.TestAPlainProgramKeepsItsVisitorsAfterAnAnswerThatLooksLikeTLS`, which fails without the fix. The finder's script passes with and without its trigger.
