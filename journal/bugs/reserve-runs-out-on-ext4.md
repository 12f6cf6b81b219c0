# reserve-runs-out-on-ext4

State: fixed. Rank 2. Harm: exposure.

On a disk that root had filled, the fifth revocation failed. No release had the reserve that this concerns.

**Found by.** An independent test of the fix for a full disk, by a model.

**How it showed.** A router ran as an ordinary user on ext4. Four `link remove` commands worked, and the rest failed.

**Cause.** Each change used up a spare and freed the old file. Below root's share of the disk, or over a quota, freed room does not come back.

**Fix.** The state and the agreements now free nothing. The new version keeps the spare's length, filled up with spaces, and the old version is wiped and becomes a spare. Settings and keys may not use the last two spares.

**Tried and failed.** Nothing.

**Elsewhere.** An old version that a snapshot shares is not written over. A file system without hard links uses spares up as before.

**Cost.** Changes stop once the state has outgrown a spare, which has at least a quarter and 8 KiB to grow in.

**Test.** `store.TestWithdrawalsFreeNoRoomAndSoNeverUseTheReserveUp`, which fails without the trade. `store.TestASpareBecomesTheFileAndIsMadeAgain` now writes the settings, since the state no longer uses a spare up. The finder's script passed in two runs, and in one with its trigger left out.
