# unlisted-leaves-other-holder-public

State: fixed. Rank 2. Harm: exposure.

`wick claim --unlisted` said that a block was unlisted while another holder, where it had been made public, went on serving everybody.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** A member with no link got every page after the command.

**Cause.** Going public leaves no mark in the mesh, and the command signed only if the block was public on its own router.

**Fix.** It signs a newer claim, [if the mesh has none](unlisting-on-old-disk-readmits-retired-holder.md), and keeps the followers of a block that was unlisted here already. On a follower, or without the key, it says that another holder may be public and what to run.

**Tried and failed.** A notice for going public is not enough, since a holder of 0.3.1, or one that is cut off, gives none. Only [a holder from a backup](unlisting-on-hand-holder-shuts-off-first.md) waits for one.

**Elsewhere.** `publish --unlisted` takes the same path.

**Cost.** Each `--unlisted` on an existing block shuts off holders that were set up by hand, and ends open connections.

**Test.** The script `unlisting.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script failed once before the fix, and after it passed once with its trigger and once without.
