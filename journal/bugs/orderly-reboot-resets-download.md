# orderly-reboot-resets-download

State: fixed. Rank 3. Harm: availability.

When a folder's router stopped in order, a download was reset after 26 s, though it outlasted a power cut of three minutes.

**Found by.** An independent test with other people's programs, by a model.

**Fix.** While no holder answers at all, a folder's download waits three minutes for one.

**Test.** `takeover.TestAFoldersDownloadWaitsAsLongForARebootAsForAPowerCut`.
