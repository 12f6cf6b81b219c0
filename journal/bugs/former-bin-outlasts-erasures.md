# former-bin-outlasts-erasures

State: fixed. Rank 2. Harm: exposure.

After a takeover, `wick history` went on promising a cancelled erasure. `unpublish` said nothing of the folder's own bin.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** [The fix for such bins](takeover-strands-the-bin.md) listed their stored orders, and knew only published folders.

**Fix.** Those orders are not listed. `unpublish` names the bin, which is then the member's to delete. A folder that is only paused keeps its history, and no longer passes for an unpublished one.

**Cost.** `history erase --unpublished` still speaks only of second routers, since the router has forgotten the folder. The tester's script wants that command to fail, and so still does.

**Tried and failed.** Nothing.

**Test.** `e2e.TestASecondRouterThatTakesOverKeepsControlOfItsBin`.
