# moved-no-list-site-is-listed

State: fixed. Rank 2. Harm: exposure.

A site with `--no-list` listed all its files to every reader, without a word, once its folder had moved or it had been taken down and put back.

**Found by.** An independent test of the member's tools, by a model, in 2 runs of 2.

**Cause.** The choice was looked up by the folder's path, or among the ports that a backup had paused. A live port under another path was passed over, and a port that was taken down left no record.

**Fix.** Taking any unlisted folder off a port notes that port in its site. Publishing takes the earlier folder off first, so one rule covers a live, a paused and a removed one. Only `--list` ends it.

**Looked for elsewhere.** The home page and `wick serve` publish by the same function.

**Cost.** `state.json` and backups have the new field `gave_no_list`.

**Tried and failed.** Nothing else was tried. A site that is recovered from its phrase alone has no such record, and its recipe says to repeat the options.

**Test.** The finder's script passed once with its trigger and once without. So does `cli.TestScripts`, with `no-list.txtar`.
