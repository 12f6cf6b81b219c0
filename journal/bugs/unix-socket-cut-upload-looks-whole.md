# unix-socket-cut-upload-looks-whole

State: fixed. Rank 1. Harm: lost data.

To a program on a Unix socket, an upload that was cut off ended just like a whole one.

**Found by.** An independent test of connections, by a model.

**How it showed.** A drop box read 100,000 bytes and an end of file, whether the sender reset or either router stopped.

**Cause.** A Unix socket has no reset. Linux reports one only if the closed side leaves bytes unread, and a program that only receives sends none.

**Fix.** Unless the member insists, such a socket gets only visitors whose first bytes are HTTP, TLS or ssh, which mark their own ends. Any other is reset before a byte of it is passed on. `wick serve` refuses a socket on a port that suggests none of those, and `wick doctor` names the ones that 0.3.1 published.

**Tried and failed.** Two other ways were weighed and not built. Leaving a byte unread helps only programs that speak first. Keeping a broken visit's socket open only puts the false end off until the router stops, and uses up descriptors.

**Elsewhere.** With `--insist` the member vouches for the protocol, and a cut is still an end of file. A refused visitor shows to the program as a connection with no bytes, as the router's own checks do. `wick connect` shows a break by its exit status.

**Cost.** Other protocols on a Unix socket stop working until they are moved to 127.0.0.1 or published with `--insist`. A web server's socket needs a usual port, such as 80 or 8080, to be published anew.

**Test.** `program.TestAUnixSocketGetsOnlyProtocolsThatShowACut`, which fails without the check of the first bytes. The finder's script can no longer publish its socket. Its replacement sends the same upload under the same three faults to a port for the web and to one as 0.3.1 left it, and adds uploads by HTTP. It passed in two runs with its trigger and in one without. On 0.3.1 it fails, with nine cut uploads that look whole.
