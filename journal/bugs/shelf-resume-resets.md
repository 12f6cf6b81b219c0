# shelf-resume-resets

State: fixed. Rank 2. Harm: availability.

A download from a crowded site could be reset when its path broke, although the site was up.

**Found by.** [An independent reading of shelves](../shelves-lesser-finds.md), by a model.

**Cause.** Pieces from shelves went on arriving after the reader had sent the hello that resumed its stream. The holder ordered those again, took them for done at the reader's next ack, and sent further orders.
The reader was still fetching the first ones, counted over 16, and took that for a breach of the protocol.

**Fix.** A reader passes over an order for bytes that it has already, as it does for data.

**Cost.** None.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `session.TestEveryByteArrivesOnceThroughABadGuardAndBreaks` has its resumptions.
