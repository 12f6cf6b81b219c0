# old-key-lists-show-which-link

State: open. Rank 3. Harm: exposure.

Once a site has revoked a link, a hostile relay can tell apart the links that were made after that. It learns no name, unless the site's router is seized later.

**Found by.** A model that had not built [inner gates](../inner-gates.md).

**How it showed.** A reader was offered a block's four successive key lists, oldest first. The first list that gave it a key showed which of four links it had, each time.

**Cause.** Each new link makes a new list, and the old ones stay validly signed until the claim is replaced. A herald, or an entry that has seen them, can offer any of them to a reader that lacks the key, and see whether its next hello is signed.
Links that came into the same list cannot be told apart, and a relay that only records learns nothing.

**Fix.** None. `wick rekey` voids the old lists, so all links that exist then look alike. These were argued, and not built.

| Design | Why not |
| --- | --- |
| A list is valid for a day, or for one beacon | An owner would put all its tethers again at each return or beacon, which shows its first hop that it has some |
| The beacon names the present list | Every router would see when any site's links change |
| Lists have places for links that are yet to be made | A link derives from its reader's name. It would have to carry a place's key too, and so be longer |

**Test.** `reader.TestOldKeyListsDoNotShowAHeraldWhichLinkIsUsed` is expected to fail.
