# shaped-line-is-never-left

State: not shown. Rank 2. Harm: availability.

A relay whose line a token bucket has narrowed, or whose tunnels run over TCP, is not left for a better one.

**Found by.** A review of the journal and the history, by a model, which found it in [the study of ailing routers](../ailing-routers.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
