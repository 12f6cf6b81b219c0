# superseded-router-confirms-revocation

State: fixed. Rank 1. Harm: exposure.

On a router whose claim had been replaced, `link remove` said that a reader was shut out everywhere, while the router with the newer claim still let them in.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A block was moved and given new links. On release 0.3.1, `link remove` on the old router exited 0, and the reader then got 3 of 3 pages.

**Cause.** The command checked only that the mesh had stored its notice. That names the link that this router knows, and the newer holder may have another.

**Fix.** A command that takes a port, a reader or a holder from a block waits until the router has caught up. If the claim has been replaced, it keeps its change, fails, and says where to run it.

**Tried and failed.** Nothing.

**Elsewhere.** `unpublish`, `unserve` and the withdrawal of an invitation go through the same check. A router that is stopped or alone cannot know, and says that the mesh has not been told.

**Cost.** Tidying up on a router that a block has left now exits 1.

**Test.** `cli.TestScripts/superseded`, which fails without the check. The script passed in two runs, and in one with its trigger left out.
