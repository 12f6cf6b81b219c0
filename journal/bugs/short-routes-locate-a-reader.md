# short-routes-locate-a-reader

State: open. Rank 2. Harm: exposure.

A site that you read can test whether your router is within a chosen distance of one of its own. Repeated from a few routers, that may name you.

**Found by.** A model that had found [the same in shelves](orders-locate-owner-and-reader.md).

**How it showed.** A site's only herald was a door whose route began 6 below the highest metric. A reader within that distance came at its seventh attempt, and one beyond it at its first. A page can embed a block for each such test. No study has measured how often that names a reader.

**Cause.** Such a route reaches only nearby routers, and a reader lets its own table decide which heralds it calls, when it turns to the fallback heralds, and which those are.
An owner's table likewise decides its fallback heralds and, slowly, its memory of doors. That was not played.

**Fix.** None. Any limit on metrics has an edge, so refusing long routes would only move it. The entry could choose the fallback heralds, and the reader call all of a beacon's heralds unless it is cut off.

**Test.** `node.TestASiteCannotTellWhichDoorsItsReaderHasRoutesTo` is expected to fail.
