# An inbox

## The problem

Tried as a member would, receiving a manuscript took 14 commands for the host and 6 for the sender, by the recipe for sftp. Both had to be online together.

## Choices

Only the chosen design was built. The others were ruled out by argument.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What makes a repeat harmless | The ID is the hash of a random nonce, the name and the content | A random ID lets a second router store other content under it, and so suppress the sender's retry. A nonce from the router's secret would let a seized router be matched with an editor's receipts, and a file that is asked for again would never arrive. |
| Storing once, while the owner moves files away | Stage, write a receipt, move | With the receipt first, a crash loses the file. With the move first, it repeats it. |
| Where receipts lie | In the folder | In the router's directory they would outlive a lost folder, and stop it from being collected again. |
| When an inbox is full | When the largest file would not fit, beside a secret margin. Uploads under way have a room of their own | Comparing an announced size with the room left lets anybody measure the others' deliveries, in about 30 requests that send nothing. The first version charged uploads to the same room, so ones that never ended measured it to the byte, and left no trace. Now the disk may briefly hold twice the room. |
| Sealing | age, with the file key wrapped by HPKE | age has no public way to make its own identity from derived bytes. HPKE alone would need a stream format of ours. |
| Who signs the sealing key | The block key | A second router has the serving key. |
| How many sealing keys | One for good | One for each claim would keep the phrase from opening what waits after a loss, which is when it matters. The price is that a thief of the first router keeps it. |
| When a second router answers | Only while it misses the first | Sharing the load would show it half of the form's uploads. |
| Retries | A Poisson process that skips the times offline | A try at the start, or after a bounded delay, marks the start. So does a fixed tick, by its phase, and so does a try that waits for a friend to come up. |

An inbox can refuse a delivery on purpose, and each retry then tells it that the sender is online. At one an hour that is 720 samples in a month. So the gap doubles after eight such retries, and a test holds three days to at most 20.

## Repeats

An independent test [got duplicates in three ways](bugs/a-file-is-delivered-twice.md).

| Option | Verdict |
| --- | --- |
| The inbox drops a file whose name and content it has had | It loses one of two equal votes, and a file that the editor asks for again. Its timing tells a sender what others have sent |
| The outbox remembers a delivery for some minutes | It swallows a deliberate repeat, and leaves the name and link on a laptop that is shut at once |
| **Commands that overlap share an entry, and the last one erases it** | It needs no clock. Two file locks do it |
| A waiting file takes the link of the latest command | That may be the revoked one. So it keeps all, and tries the latest first |
| The router's own receipts stop a collection | A folder on a lost disk would never be filled again |
| **They only divert it into `received before`** | Nothing is lost, and nothing passes for new. A folder that is still there hands its receipts on instead |

## Faults

Two tests keep a record of what senders were told, and of what an owner finds who empties the folder at every turn.

One fails the disk before each step of a delivery, by a loss of power that undoes unsynced names or by filling it. Its record fails when syncs are skipped, when receipts are dropped, and on half a file.

The other plays stories of 40 files on six whole routers in virtual time. After each send, the sender, the first or the second router is killed, cut off, filled or mended.

| Run | Delivered at once | From the outbox | Form, cut off | Too large | By the second router | Lost, repeated or wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 99 stories | 1,582 | 1,451 | 489 | 438 | 582 | 0 |
| 100 stories | 1,597 | 1,465 | 492 | 446 | 594 | 0 |

The hundredth story of the first run hung. A takeover waited on a mutex whose holder waited for the mesh, and that stops a virtual clock. The lock is now a channel.
With receipts dropped, 10 of 10 stories failed. With syncs skipped, the three that ended showed lost or repeated files, and seven were stopped because their outboxes did not drain.

The disk in both is a model, and no real power was cut. With four real processes and a SIGKILL after each of 30 sends, every file arrived once, 15 by the second router. A full tmpfs on either side gave a refusal, and left nothing behind.

## Speed

These are three runs each, on four real routers that shared two busy cores over loopback.

| Size | `wick send` | The form, by curl | A download of that size |
| --- | --- | --- | --- |
| 50 kB | 0.52, 0.52, 0.56 s | 0.37, 0.34, 0.34 s | |
| 50 MB | 3.05, 3.20, 3.11 s | 2.84, 2.87, 2.90 s | 1.59, 1.48, 1.50 s |

`send` takes one round trip more, to fetch the key. It refused a file of 1.5 GB only after 12 s of copying to the outbox, so it now asks first about any over 50 MB.

## What stays open

- A broken upload starts again from its first byte. A part that one router kept and told of would be a mark by which a sender [knows which router answers](bugs/inbox-shows-which-router-answers.md).
- A sender who fills an inbox learns how much room was left, to within an eighth of all the room, and shuts others out. At a second router that lasts until the 30 days are over, or the room is raised.
- A second router can drop a delivery, and its disk is the only copy until that is collected.
- In its first minutes a delivery is retried every 30 s, which hides a start no better than sending by hand would.
