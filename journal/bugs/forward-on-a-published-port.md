# forward-on-a-published-port

State: fixed. Rank 2. Harm: exposure.

A forward that took the port of a published program, while that was stopped, let the block's visitors into somebody else's secret site.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After `serve blog 80 8080` and `forward add 8080 LINK:80`, a stranger got the linked site in 3 of 3 visits to the blog.

**Cause.** The router's own ports were taken to be its proxy and its metrics.

**Fix.** Forwards count too, in `serve`, in `forward add`, and when a visitor comes, which covers what is stored already.

**Cost.** A member cannot pass another site on by publishing a forward.

**Test.** `e2e.TestAForwardIsNeverPublished`. The finder's script passes with and without its trigger.
