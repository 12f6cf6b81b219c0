# unix-socket-cut-upload

State: fixed. Rank 1. Harm: lost data.

A program on a Unix socket read 200,000 bytes of an unfinished upload, and then an orderly end.

**Found by.** Another independent test, by a model.

**How it showed.** It did so in nine of nine tries, under three faults.

**Cause.** That of [unix-socket-cut-upload-looks-whole](unix-socket-cut-upload-looks-whole.md), of which this is a second account.

**Fix.** The same.

**Tried and failed.** See there.

**Elsewhere.** The only other connection that is not TCP is the control socket, which marks its own ends.

**Cost.** See there.

**Test.** The same. This account has no script of its own.
