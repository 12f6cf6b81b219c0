# remote-program-takes-upload

State: fixed. Rank 3. Harm: lost data.

If a program on another machine than its router accepted an upload and then closed during a pause in it, the sender could finish without an error.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** From another machine, a close looks like a half-close until something is written. [The fix for local programs](closed-program-takes-upload.md) asks Linux who has the socket, and a doubt counted as a half-close.

**Fix.** A doubt counts as a close, also on systems that cannot be asked.

**Cost.** Such a program can no longer answer, half-close and then read the rest of the upload. Its sender gets a reset.

**Test.** `serve.TestAnUploadIsResetWhenAProgramOnAnotherMachineMayHaveClosed`, whose program is local but gives an address that the system does not know.
