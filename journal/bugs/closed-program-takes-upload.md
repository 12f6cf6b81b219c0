# closed-program-takes-upload

State: fixed. Rank 2. Harm: lost data.

If a program accepted an upload and then closed during a pause in it, the sender could finish without an error, where a direct connection gave one.

**Found by.** An independent test of the web layer, by a model.

**How it showed.** Node.js answers 202 at once, and closes after 5 idle seconds. `curl -T -` sent a line, and paused for 9 s. Nothing was stored in any run. The table has curl's exit status, from one run each with and without `--tell-reader header`, which agreed.

| After the pause | Directly | Before, by SOCKS or the HTTP proxy | Now, by SOCKS | Now, by the HTTP proxy |
| --- | --- | --- | --- | --- |
| A line and the end | 55 | 0 | 55 | 55 |
| A line, and the end 1 s later | 55 | 0 | 55 | 55 |
| Only the end | 0 | 0 | 0 | 55 |

**Cause.** A close looks like a half-close until something is written. The holder passed it on as one, and the reader's router went on taking the upload.
The first guess was that the reset merely came a round trip late. The second row shows more: the holder no longer read the program, so only its second write met the reset.

**Fix.** When a program ends its side during an upload that it has accepted, the holder asks the system whether anyone still has the program's socket open, and resets the visit once nobody does. The HTTP proxy now hears of that reset while it waits for its client.

**Tried and failed.** Turning every such end into a reset was not built: it would break a program that half-closes and reads on.

**Elsewhere.** Only Linux can be asked. A program on another machine shows its close only by the reset that the next bytes draw. As on any connection, a sender that makes its last write before it can have heard of the close sees no error. Raw streams are not watched.

**Test.** `daemon.TestAnAcceptedUploadIsEndedByACloseButNotByAHalfClose` fails without either half of the fix.
