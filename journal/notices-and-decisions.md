# A notice ends only what was decided before it

**Partly gone:** a renewed copy pauses, and compares no clocks.

## The problem

Each grant had [one random notice](old-disks.md). That told an old disk what had been taken back, but it said nothing of when, or by whom. A renewed copy shared every key with its original,
so each took things from the other. A friend who was added again on an old disk went with the earlier withdrawal. And all of it happened without a word.

## Asking again on an old disk

| Option | Verdict |
| --- | --- |
| Refuse commands until the router has caught up | Not built. Commands must work with the router stopped, and `friend add` is how it gets a friend at all |
| Replace the grant's key | Not built. The old notice would be given at once, and followers would drop the folder. If it were dropped unsaid, older disks would miss the next withdrawal |
| **Add a key, listen to the newest, and give them all** | Chosen. A router that has caught up adds none, so a list grows only by commands that are repeated while it is stopped or cut off |

Followers know a folder by the address of its notice. A first version offered the newest key, so asking again made the folder look like another one, and an old disk's files could replace later ones.
The offer now has the oldest key that the mesh lacks.

## A renewed copy

| Option | Verdict |
| --- | --- |
| Draw new keys, and forget the old | Not built. An old disk that is renewed, as after a seizure, would bring back what had been withdrawn |
| Listen to the old keys until the first catch-up | Not built. The original may take something back between the renewal and that start |
| **Date each notice, and heed an old key only for the time before the renewal** | Chosen. The moment is XORed into the serial, so the wire is unchanged and nobody without the key can read it |

This compares two clocks if the copies are on two machines. A notice from 0.3.1 has no moment, and counts as early, so an original that still runs 0.3.1 can take things from its copy.

## What a renewed router owes

With new keys alone, a follower that was off and a disk from before the renewal heard of no later withdrawal.

| Option | Verdict |
| --- | --- |
| Keep the keys unless the directory is noticed to be a copy | Not built. A cloned machine is not noticed, and the member may renew the original |
| Give the old notice with a hidden mark, which the original ignores | Not built. An original on 0.3.1 would obey it, and could not give that notice itself any more |
| **Give a second notice that derives from the old key: its echo** | Chosen. The original's own notice stays unused |

Followers are told where each echo will be. A renewal heeds the echoes from before it, but not those that the router has already heard and run on beside.
A disk that is started without a renewal has the same bytes and the same commands behind it as an original, so it must keep everything.

## The order of claims

The top bit of a version meant "was unlisted", and outranked the day. No low bit is free, because stored claims have random serials and both parities. So every claim after a block's first now has the bit.
Alone, that would bring a rekeyed public block back from paper as unlisted. A notice that derives from the block key and the claim says that the block has always been public. Without it, the block comes back unlisted, which is the safe side.

## Cost

`state.json` is at version 5, which 0.3.1 refuses. Each notice takes 333 bytes on every router. A rekey of a public block gives one more, and so does giving a block up. Claiming it again gives one if it has ports.
Notices that are given in the same second can be linked to each other, and that was not measured.

## The test

`backup.TestNoDiskBackupOrPaperOverrulesTheMembersLastWord` plays 100 random commands, old disks, restores and recoveries for each seed, against the member's last word on each port, reader and friend.
A first form, with 50 steps, failed in 3 of 600 seeds, all on a port that was dropped while its block was given up, and then passed 1,500. But its first 40 seeds caught none of 15 planted faults.
With more adding and taking back between a copy and its return, 30 seeds catch 5 of the 8 that were planted again. It plays neither forgetting nor unseen claims, and the third miss is covered by another fix.
Of 500 seeds of this form one failed, on a random link that kept a revoked reader in a backup, which is fixed.

It puts back only copies that led to the present disk. A copy from a line that was abandoned has keys which the present disk never had, so it misses their withdrawal.
