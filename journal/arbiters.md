# Arbiters for second routers

**Problem.** A follower that is cut off from its first holder cannot tell whether that is off or is publishing beyond a split. If both go on, readers get two versions.
Release 0.6.0 let only the side with most of the remembered mesh go on. That stopped lone followers and edits [each night](nights.md), and it had no rule for meshes of under 16 routers, for even halves, or for sites with `--stay-dark=false`.

**Decision.** Each follower names a few lasting doors, and both holders count routes to that one list. [The protocol](../docs/protocol/holders.md#arbiters) has the rules.
