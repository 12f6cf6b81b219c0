# running-original-heeds-its-renewed-copy

State: fixed. Rank 2. Harm: lost data.

After a `chmod` of its directory or a backup by hard links, a running router gave up the blocks and friends that its renewed copy dropped. No release had this.

**Found by.** An independent test of the fix for [disk-from-before-renew-misses-withdrawals](disk-from-before-renew-misses-withdrawals.md), by a model.

**How it showed.** The original, which had never stopped, lost its site and two of three friends.

**Cause.** That fix had a directory heed a renewed router if it passed for a copy. Any change to the state's time of change makes it pass for one, until the router's next start.

**Fix.** It heeds a renewed router only if `state.json` was made after its stamp, which no new mode or link brings about, and only until the router has first caught up.

**Tried and failed.** Nothing.

**Elsewhere.** A directory that is moved to another disk while its router is off is a copy by every sign.

**Cost.** Only Linux tells when a file was made, so elsewhere an old disk must be renewed too.

**Test.** `home.TestAnOriginalWithANewModeKeepsWhatItsRenewedCopyTakesBack` fails without the fix. The finder's script failed in 3 of 3 runs before the fix, and passed after it, once with each of its two triggers and once without.
