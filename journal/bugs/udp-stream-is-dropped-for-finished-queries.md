# udp-stream-is-dropped-for-finished-queries

State: fixed. Rank 3. Harm: crash or hang.

A stream of UDP datagrams stopped without an error once other programs had made 256 queries.

**Found by.** An independent test of the clients under faults, by a model.

**Cause.** A full table of conversations ends the one that was used longest ago, and only the local program's datagrams counted as use. A subscription sends one, so it seemed the oldest.

**Fix.** Replies count too. Forwards and `wick tun` share that table.

**Cost.** One lock for each reply.

**Test.** `conversation.TestAStreamOfRepliesOutlastsFinishedQueries` had 52 of 100 datagrams without the fix. The tester's script on real routers passes, with 300 queries and with 200.
