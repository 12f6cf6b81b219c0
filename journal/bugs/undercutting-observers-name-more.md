# undercutting-observers-name-more

State: open. Rank 3. Harm: exposure.

Observers who run 5% of the mesh, and change their routers to advertise routes as shorter than they are, name about a tenth of owners and readers, which is twice as many as otherwise.

**Found by.** A study of designs for quicker pages, by a model, in a model with cheapest paths. The simulator then showed it with the routers' own code.

**Cause.** A route's token keeps a router from advertising less than it was told, but nothing makes it add the cost of its own link or its toll. It then lies on more routes, and is the first hop of twice as many routers. A first hop names its friend.

**Tried and failed.** [The journal](../undercutting.md) has the runs, and the attempts: a bound on the doors behind one friend, more padding and larger pools.

**Test.** `model.TestObserversGainNothingByLeavingTheirLinksOutOfTheirMetrics`, which is expected to fail.
