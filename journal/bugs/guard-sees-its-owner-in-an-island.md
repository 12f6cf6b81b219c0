# guard-sees-its-owner-in-an-island

State: open. Rank 3. Harm: exposure.

A guard that is cut off with a site's owner sees that the owner is on its side of the split. When two old meshes join, a site's heralds show for weeks which one it came from.

**Found by.** The project's own measurements of an earlier release. It is what is left of [a wider leak](island-shows-its-owners.md).

**Cause.** The owner's leg to its guard stays up.

**Tried and failed.** Closing that leg was argued and not built. A router knows of a split only when the routes have gone, and its guard hears of that as soon.
A probe that the guard sent in between is answered from inside the island and not from outside. So closing would deceive only a guard that does not look.

**Test.** `node.TestAGuardDoesNotLearnThatItsOwnerIsInItsIsland`, which is expected to fail.
