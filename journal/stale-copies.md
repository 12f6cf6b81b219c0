# What an old copy of a block may do

A block lives on in backups, second holders and old disks. In 0.1.2 each could undo something that its member had
decided since. Secret links made that worse, because revoking and unlisting are also decisions that a copy can undo.

## A rekey that lost

With no friend up, `rekey` added 1 to the backup's version and promised to save it later. If the seized router had been
rekeyed twice since the backup, it kept the block.

| Option | Result |
| --- | --- |
| Sign now, and have the router sign again when it loses | The router would need the block key, which is meant to be elsewhere. Spare claims signed in advance would serve a thief just as well |
| Put the time in seconds in the version | Only 24 bits are free beside the serial that the phrase needs, and a fine clock identifies a machine |
| Sign nothing until a friend is up and the router has caught up | Chosen. After a seizure with a late friend, 0 of 10 fetches reach the seized router |

That is not enough by itself: the one friend who is up may be cut off and stale too. So a new generation starts at 256
times the day's number, and a router that takes over adds 16 instead of 1. `internal/cli/testdata/stale-friend.txtar` has
three unseen rekeys: with a step of 1 the old holder keeps the block, and with 16 it is superseded. A rekey can still
lose to 16 unseen rekeys of the same day, or to an unseen first unlisting, and the router then says that it is
superseded. The step tells the mesh that a block has moved, and the day is what the claim's arrival shows anyway.

## Unlisting

The only memory outside the member's own disks is the claim. So unlisting signs a newer claim, which stops every public
copy, and sets the version's spare top bit for good. A router with only the phrase or an old backup reads that bit, and
takes the block back unlisted. A block of 0.1 never had the bit, and keeps its short name.

We considered deriving unlisted blocks' keys under another label, which shows other members nothing. It records only how
a block was born, so a block unlisted later would have come back public. A counter of switches in the backup helps only
when two copies meet. The bit shows that a block was once unlisted, which a member can nearly tell by visiting it.

## Revoking

A revoked link stays listed, so no merge brings it back, and a newer backup carries the revocation to a second holder.
Signing a newer claim on each revocation would also stop old disks. We did not: it needs the key, cuts every other
reader's connections and switches the second holder off. So an old disk under an unchanged claim accepts a revoked link.
A rekey closes that, and a router that takes a block back from a claim it had not seen pauses all its readers' links.

## Restoring

`restore` published every port in the backup. On another machine, `127.0.0.1:8080` is another program.

| Option | Why not, or why |
| --- | --- |
| List the ports, as 0.1.2 did | They are exposed before anyone reads the list |
| Restore no ports | It loses what the member stored |
| Always pause them | Safe, but every move between directories of one machine gains a step and no safety |
| Pause them on another machine; on the same one, ask the backup's router | Chosen |

One case is left: on the same installed system, with the router's directory gone, the backup is believed.

## Absent files and old bytes

A missing `state.json` meant "no friends yet". Checking for a broken link or a moved directory mends two cases, but not a
file that was moved aside: the next command would write a nearly empty one. An empty marker file, written after the real
one, covers that, and needs no change to old directories.

Only `keys remove` overwrote the keyring, so each earlier claim left a copy in freed blocks. After three claims and
`keys remove` on a fresh 32 MiB ext4 image, searching the image found the phrase twice with 0.1.2, and not at all now that
every replaced keyring is overwritten. Two traps came with that: a reader that has just opened the old file sees zeros,
and so reads again; and a file with a second hard link is somebody's snapshot, and is spared. With the stricter parsing,
one claim on a router with 400 blocks takes 48 ms instead of 25 (`BenchmarkClaimAmong400`, medians of three on a busy machine).

## Since 0.3

Two of these decisions have changed. A revocation now [reaches every copy through the mesh](revoking.md). And a backup is no longer believed when its router's
directory is gone: that is just when backups are used, and it brought back a folder that had been taken down. Only a router that still serves the block can vouch for it.
