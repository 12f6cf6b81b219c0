# short-routes-locate-a-reader

State: fixed. Rank 2. Harm: exposure.

A site that you read could test whether your router was within a chosen distance of one of its own. Repeated from a few routers, that might have named you.

**Found by.** A model that had found [the same in shelves](orders-locate-owner-and-reader.md).

**How it showed.** A site's only herald was a door whose route began 6 below the highest metric. A reader within that distance came at its seventh attempt, and one beyond it at its first. A page can embed a block for each such test. No study has measured how often that names a reader.

**Cause.** Such a route reaches only nearby routers, and a reader lets its own table decide which heralds it calls, when it turns to the fallback heralds, and which those are.
An owner's table likewise decides its fallback heralds and, slowly, its memory of doors. That was not played.

**Fix.** A reader names all of a beacon's heralds, and its entry finds out which have routes, and which doors are the fallback heralds. So the site can measure only the entry, which it is told anyway.
While over a third of the mesh is out of reach, a reader still leaves out the doors that it remembers and has lost. The owner's side has [its own entry](short-routes-locate-an-owner.md).

**Cost.** If all of a site's heralds are gone from a mesh that is whole, each connection takes [four hellos](lost-heralds-cost-13s.md), not one, until the next beacon.

**Test.** `node.TestASiteCannotTellWhichDoorsItsReaderHasRoutesTo` failed before.
