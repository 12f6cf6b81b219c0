# remote-program-takes-upload

State: not shown. Rank 3. Harm: lost data.

If a program on another machine than its router accepts an upload and then closes during a pause in it, the sender may finish without an error.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** From another machine, a close looks like a half-close until something is written. [The fix for local programs](closed-program-takes-upload.md) asks Linux who has the socket.

**The try.** Nothing was run, for lack of time. It follows from the code, and from the runs of that entry before its fix. Showing it takes a second network namespace, and a mesh with delay.
