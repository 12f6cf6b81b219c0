# untold-revocation-passes-for-done

State: fixed. Rank 2. Harm: exposure.

On a router that was stopped or alone, `wick link remove` warned and exited 0, while its followers still admitted the link.

**Found by.** A trial of what members type, by a model.

**How it showed.** A script that revoked a link took it for dead.

**Cause.** Telling the mesh was treated as an extra, also where other holders depend on it.

**Fix.** Every change compares what other holders serve on this router's word, before and after. If that has shrunk, the command fails unless a friend has stored the notice. The change is written in any case.

**Tried and failed.** Nothing.

**Elsewhere.** It covers `unpublish`, `unserve`, a replaced folder and `allow --undo`. A router does not know of a holder that was set up by hand from its backup, so there it still only warns.

**Test.** `untold-holders.txtar` fails without the fix.
