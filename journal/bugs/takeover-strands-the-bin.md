# takeover-strands-the-bin

State: fixed. Rank 2. Harm: exposure.

After a second router had taken a site over, deleted files stayed in its bin for good. No command listed, confirmed or erased them.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** Only a running copy took a confirmation, and a first router looked for history only at its followers.

**Fix.** The takeover tells of such files. `confirm` starts their 30 days, and `history` lists them and restores times up to the copy's last change. `history erase` fails while the router's own bin has the text, and `--now` erases that.

**Cost.** None was found.

**Tried and failed.** Nothing.

**Test.** `e2e.TestASecondRouterThatTakesOverKeepsControlOfItsBin`.
