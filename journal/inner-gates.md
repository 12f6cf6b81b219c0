# Stopping a revoked link at the herald

**Problem.** All of a block's links pass its gate, so [a revoked reader could still send traffic over the owner's leg](bugs/revoked-reader-can-look-for-the-owner.md). Observers name 4.2% of owners that way, and 0.4% by only watching.
Links that are already given out had to keep working. Doors must learn neither how many there are nor which is used, even if they record and later seize the holder.

| Option | Why or why not |
| --- | --- |
| A public key for each link, in a padded list | A herald sees which is used |
| A ring signature over that list | 8 KiB in every hello, with 256 places |
| A group signature or an anonymous credential | A link has only 64 bits of its own, which hold no credential |
| The wrapped keys in the beacon | 4 KiB more in each record on every router, and a beacon whenever a member acts |
| **One key for all good readers, wrapped for each link, and handed out by heralds** | Chosen. Every reader fetches the whole list and signs with the same key, so no recording depends on the link |

Only the last was built.

- **The list is signed.** A herald could otherwise spoil half the places, and see whether a reader comes back with the key. [Old lists still allow much the same](bugs/old-key-lists-show-which-link.md).
- **Openers use scrypt.** A revoked reader knows an old key, and so can try one guess against all places at once. With 256 links that is 2^56 guesses, which a plain hash would not withstand. One took 2.6 ms on a busy machine.
- **The key follows the revoked links alone,** so adding a reader makes no other fetch it again. Everything is derived, so a restart changes no tether.
- **A hello has up to two signatures.** Two holders may disagree for a while. A herald that simply preferred the holder whose gate was passed could keep them from ever meeting.
- **A block that has revoked nothing has no inner gate,** so that its first pages take one round trip.

**Cost.** A reader's first page of each hour goes to a herald and back once more. Each of the block's tethers grows by 4 KiB.

**What still shows.** Heralds, the guard and anybody who ever had a link see that the block has revoked one, when its set of links changes, and whether that was a revocation. By counting changes they can bound how many links have been added since.
They see the number of links only in steps of 256. A page that has a link can time whether its reader has used that very link in the last hour. None of this was measured.
