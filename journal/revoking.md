# Revoking a link at every holder

## The problem

In 0.2 a revocation lived only in the router that was told. A second holder, or an old disk, let the revoked reader in 20 times of 20, and
the only cure was a rekey, which needs the block key and shuts the second holder off. A holder that returns while all the others are off can
learn of a revocation only from the mesh, so the directory has to carry it. It must do that with no block key, and without telling anybody else.

## Options

Only the last was built. The other figures are arithmetic.

| Carrier | For | Against |
| --- | --- | --- |
| A newer claim for each revocation | No new mechanism | Needs the key, and cuts off every reader and holder |
| A digest of the revoked links in the beacon | 16 bytes | A holder that is behind knows only that something changed, and must refuse every reader |
| The last few revocations in the beacon, encrypted | Exact while few are missed | The same failure after a holder has missed more. Two holders that sign at once lose one |
| An encrypted Bloom filter in the beacon | Merges by OR, and has a fixed size | With 128 bytes and 200 revocations, 9% of the other readers are refused. Every record grows by 39% |
| A record of variable size | Exact | Shows how many links a site has revoked, and ends the fixed cells of `claims.db` |
| **A notice: the claim of a throwaway block** | Exact, with no limit. No change to the wire, the beacon or the store | 333 bytes on every router for good, and each counts towards the 40,000 blocks that need no work |

All the designs that use the beacon also sign one at the moment when a member acts. That tells the whole mesh that this site's owner is at the keyboard, which
beacons otherwise avoid, and it dies with the claim. A notice is tied to no site, so a site's own record says exactly what it said before, at every holder.

The directory never drops a claim, and a router answers nobody until it has caught up. So "every holder that has caught up" needed no new rule. The router
gives a notice by holding its block like any other until the record comes back. That took no change to the owner, and gives it the same protection as a new site.

## Whose secret

| The notice's key derives from | Result |
| --- | --- |
| The main link | Every old backup has it. But its own part is only 64 bits, which a revoked reader could then search offline, and anybody with the main link could revoke |
| The serving key | Every holder has it. But it changes with each claim, so recovery from paper would hand out revoked links again |
| **A key from the block key, or the serving key under a claim that 0.2 signed** | Holders that were set up by 0.2 hear of revocations, and after the next rekey paper does too |

Readers' passes derive from another such key and the reader's name, which followers do not get. The main link would have needed no new secret, but whoever had
it could then have posed as any reader to a program.

## New links after a seizure

The main link must come back from paper, so the number of renewals has to be somewhere in the mesh. A claim's version has no spare bits, and a flag there would
announce the seizure. A new block would do, but recovery would then find the seized one too, and nothing would keep a member from publishing on it again. So one more
notice ends each set of links, and only the block key can make it. Recovery counts them. A router also watches for the one that ends its own links, and stops
even if its claim is the better one.

## Measured

With real routers on loopback, 150 of 200 links were revoked while the second holder was off. The first then stopped too, and the second returned alone.
It let in none of the 150, and all of the other 50. The 150 notices were saved in 1.2 s.
In the runs of [holders in step](holders-in-step.md), no visit with a revoked link got in. `link remove` took at most 1.7 s.

## What a revoked reader could still do

A revoked link still has the block's secret, so it passes the gate. In 0.3.0 its retries marked the tethers as troubled, which set off self-tests. And it could tell a refusal from an absence
in four ways: the guard's notice, the time of the signal that a hello is waiting, the time of the close, and whether a replay counted as seen.

| Option | Why or why not |
| --- | --- |
| A list of revoked links at the gate | The reader can invent a pass |
| A list of the good ones, or a new gate key for each revocation, sealed to each remaining reader | Doors could count the readers. And a reader of 0.3.0 shows a door only what a revoked one can, so it would be shut out too |
| No test while the holder has lately refused a hello | A guard could replay one refused hello for ever, and the reader could close its flow before the hello arrived |
| **The bulletin shows the troubling hello, and the owner opens it** | Chosen (a4f3de5). Only the holder can read it, so it names no block. It adds up to 5 KiB to a bulletin, only while readers are failing |
| No notice of absence for unlisted blocks | Readers need it to spare the guard of an owner that is away, and to move to another holder |
| **The herald says the same at 3 s, whatever the cause** | Chosen. A good reader hears of an absence 3 s later than at a public block |

Only the two chosen were built. On the way we found that anyone could make a herald's owners test, by giving it more tethers than a bulletin holds. A full bulletin now says that it is partial.
Both mends fail closed: whoever floods a herald with trouble, or a revoked reader who keeps retrying, can delay the test that finds a dropping guard.

The hello still crosses the owner's leg, so observers with a revoked link can watch for it as they would at a public block. A herald sees the guard's signals, and so does a reader who runs one.
If the guard has just died, the herald says at once that it has no way, until a holder has moved to another. And after one to three days a guard forgets an absent guest, which shows. `rekey --new-links` ends all that.

## What notices show

The guard of the revoking router sees a block that lives for a second, and can guess that one of that guest's sites has revoked a link. The notice's heralds can guess
that somebody somewhere has. Neither was measured.

## Phrases

A router that held blocks without their keys made up a phrase whenever it was asked for one, and said that it owned them. Now a phrase is made unasked only where there is
no block, and every command that shows or takes one names the blocks that it does not own. A new phrase is kept off the disk until it has been typed back, which is why a
typing mistake lost it. The command now asks again, and stores the phrase if the member gives up. Storing it at once would have been simpler, but then keys would always touch the disk.
