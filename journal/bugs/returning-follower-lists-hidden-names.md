# returning-follower-lists-hidden-names

State: fixed. Rank 2. Harm: exposure.

A second router that was off during `wick publish --no-list` still listed every file when it returned alone.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A reader's mirror got a file that no page links to, in 2 runs of 2.

**Cause.** The first holder gave a notice for the list, but had not told its followers where that would be. No floor was raised either, as the files were the same.

**Fix.** The offer of a listed folder says where that notice and its echo will be. A follower that sees one stops listing, and goes on serving.

**Elsewhere.** `--show-link` and `--insist` have notices too, but are for programs, which are not copied.

**Cost.** Two more fields for each folder, on the wire and in `state.json`. A holder of 0.3.1 neither sends nor heeds them.

**Test.** `home.TestAFollowerThatWasOffHearsThatAFolderIsNoLongerListed`. The script passed once, and once with its control.
