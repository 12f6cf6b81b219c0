# unlisting-on-hand-holder-shuts-off-first

State: fixed. Rank 2. Harm: availability.

`wick claim --unlisted` on a holder that was set up from a backup shut off the first holder of a block that was unlisted already, and said that it had shut off holders from backups.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The first holder was superseded, and a reader whom it had added since the backup was refused.

**Cause.** The command signed wherever it had the key, since going public left no mark that it could look for.

**Fix.** Going public gives a notice. A holder from a backup signs only if the block is public there or the mesh has that notice, and then says that the first holder is shut off too. Otherwise it says that it cannot speak for the other holders.

**Tried and failed.** Never signing on such a holder made the script of [unlisted-leaves-other-holder-public](unlisted-leaves-other-holder-public.md) fail.

**Elsewhere.** A holder of 0.3.1 gives no such notice, so the first holder still signs without one.

**Cost.** One notice each time that an unlisted block is made public.

**Test.** The script `unlisting.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script failed in 3 of 3 runs before the fix, and passed after it, with and without its trigger.
