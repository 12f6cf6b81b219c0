# Stand-ins that do no harm

**Gone.** The entry stays for its reasons and figures.

A stand-in asks a block's other holder for the answer that a silent holder owes. In 0.3.1 it could end a stream that would have survived with one holder.
The rule now is that only an answer which is known to differ shortens the wait.

| Question | Choice | Other options |
| --- | --- | --- |
| What is repeated? | All that was written since the last whole answer, by HTTP's framing | All of a connection's requests: their second `Date` made every answer differ (12 of 12 downloads lost to a pause and a kill, now 0 of 15) |
| Who follows the framing? | The daemon, which tells the session `Repeatable` and `Answered` | The session: it would have to know HTTP. Package `headers`: it pulls from a reader and edits, where this must be pushed to under a lock |
| Under which id? | The stream's own, with its last byte raised once it has been used. Tickets ignore that byte | Always the same: a connection could move only once (11 of 11 later downloads lost). A wholly new one: the reader could no longer tell its own holder, which would get the request twice |
| A stand-in that is spent or fails | The stream waits for its own holder | A reset after 9 s lost 5 of 5 downloads to a second cut, now 0 of 5 |
| A long catching up | Goes on while it gains, and the headers are judged as soon as both are there | A limit of 25 s could never take over a large download |
| Gone | Starts a stand-in without early data | A reset lost 6 to 13 of 13 downloads to a quick restart, now 0 of 9. Asking the restarted holder too would help sites with one holder, and was not built |
| An answer that differs | Is reset after 9 s, unless its own holder is [only slow](bugs/slow-holder-is-taken-for-lost.md) | Waiting would hang each changing page for 226 s. The price is [an open bug](bugs/other-holder-resets-an-answer.md) |

Each figure is from one run of the finder's script, before and after.
