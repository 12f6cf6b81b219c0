# rekey-on-restored-router-revives-dropped-port

State: fixed. Rank 2. Harm: exposure.

A router that had got its block from a backup served its old ports again when `wick rekey` took the block back, even those that had been dropped on the other router.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A laptop with a restored block published drafts. The site moved to a box, which dropped them. After a rekey the laptop served them, and named no port.

**Cause.** [The earlier fix](restore-revives-dropped-port.md) spared every claim from a backup, so that a rekey would not undo `restore --resume`.

**Fix.** The router records when it serves such a claim as the newest. A rekey spares the ports only if it never has, since only then is the member's choice later than the claim that it beats.

**Tried and failed.** Nothing.

**Elsewhere.** A follower keeps its ports, as its first holder decides which copies it has. A router whose disk cannot be written for as long as it serves the claim does not record that.

**Cost.** A holder that was set up by hand needs `wick block resume` when it takes the block over from a newer claim.

**Test.** `restored-and-moved-back.txtar` fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
