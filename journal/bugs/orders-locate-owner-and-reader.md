# orders-locate-owner-and-reader

State: fixed. Rank 1. Harm: exposure.

A reader who crowded a site could measure how far its owner was from any router of theirs. A site could measure the same of its readers. No release had this.

**Found by.** A model that had not built [shelves](../shelves.md).

**How it showed.** Three of 16 routers each announced 15 doors of different ranges. After 30 s, the doors in a crowd's orders put the holder within 18, 20 and 24 of them, where the truth was 12, 20 and 24.
When a friend announced 16 doors that reached only the holder, 82 of 119 orders named one.

**Cause.** A route ends at the highest metric, so a door that starts near it reaches only the routers within a chosen distance. The holder drew shelves from its own table, and its readers saw the draws.
A reader looked up each order's door in its own table, and missed at once if that lacked it.

**Fix.** Neither uses its table. The guard draws each door and gives its key, and the order carries that key. Drawing from the holder's memory of doors would only have asked the attacker to wait a day.

**Cost.** Orders are padded to 320 bytes in place of 256. The first piece reached a shelf 0.2 s later on each of 12 seeds, after 4.9 to 8.5 s.
Orders now show the guard's table, which a reader could already probe by naming such doors as its entry. A hostile guard chooses the shelves.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. An order now names no door.
