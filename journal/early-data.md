# Early data without replay, and without trusting clocks

## Problem

One round trip in place of two needs the request in the first packet. Every herald and guard sees that packet, and it must
not be possible to replay it. Owners restart with old disks, have wrong clocks, and run second holders.

## Options

| Option | Why not |
| --- | --- |
| A one-time ticket fetched from the herald | Costs a round trip to the herald, about a third of the whole |
| A fresh value in the beacon at each start | An owner's return would cause routing messages |
| A durable list of hellos seen | Grows without bound, and an old disk forgets it |
| A time window and a list in memory, as in TLS 1.3 | A clock that is set back across a restart reopens the window. Small computers without a clock battery do just that |
| The same, with a lease written ahead every 20 s | An idle router writes for ever, or the first fetch after a pause is slow |

None of these was built; each fails on paper.

## Choice

The time window, with a floor that two independent things hold up: the clock at start, and the highest stamp acted on,
which is synced before the service sees a byte. That costs a sync only while readers are coming. Only the holder that
signed the current beacon takes early data, so two holders cannot both accept one hello. Anything that fails these tests is
held until the reader proves itself live, so a wrong clock costs a round trip and never a connection.

## What we got wrong at first

We thought that stopping replays made early data exactly-once. It does not: a reader whose reply is lost tries again, perhaps
at a second holder, and a herald can deliver the first hello late. No rule at the holder fixes that. So the proxy sends early
only what is safe to repeat, and all else waits for the handshake.

Nor did we see that a holder which *waits* for the reader and then uses the hello's data has used a packet that the signer may
also accept. The simulator's replaying routers found it (2 of 3,000 fetches). Such data is now dropped and sent again, so no
packet is used twice. The service can still see the opening twice, once from the packet and once from the reader. Removing that
means no early data for any block with a second holder: 3% of Lanternwick's blocks would take two round trips, and they would be
the slowest 1%. We kept the round trip.

The trial of replays still failed now and then, and we suspected its check: the packet's data had been used once, and the reader's
router had itself sent the second copy. A trace showed that the replayer had arranged this.

| Time | Event |
| --- | --- |
| 48.9 s | A copy of an old hello reaches the signer, which closes its flow in silence. The herald takes the tether for broken, and shuns it for 10 s |
| 54.4 s | So a reader's hello goes to the second holder, which drops the data. The reader sends it again, and is served |
| 57.2 s | A copy of that hello reaches the signer, where it is fresh, and is served |

A holder now answers an old hello with a bare reply, so the herald has no cause to doubt it. Over four seeds, 0 of 216 fetches of blocks with
two holders then went to the second, against 3. The check stays as it was.

## Left open

A hello can still reach the second holder first: when the signer is cut off or crowded, or the herald is hostile. Its copy is then
served too if it reaches the signer within 20 s. No rule removes that. The signer must act on the packet alone, and the second holder cannot
tell a dead signer from one that a stranger can still reach, so it would have to wait out the 20 s.

An old disk together with a clock that was set back lets a recorded hello through once more. The stamp shows the holder the
reader's clock to the second.

## 0.2: any holder, a coarse clock, no credentials

Three things changed, each for a fault.

**Any holder may act on early data.** The rule that only the beacon's signer may do so made a second holder a round trip slower, so readers could not share
a crowd between the two. And it never gave exactly-once, as above. Each holder still acts at most once.

**The clock.** Every hello showed the reader's clock to the second, pings and resumptions too. Now only a hello with early data has a stamp.

| Option | Verdict |
| --- | --- |
| Subtract a random amount for each hello | A site that makes the reader fetch often takes the maximum. Not built |
| A secret offset for each block | Then even readers with right clocks differ, and a site knows each one again by its offset. Not built |
| Round down to a minute | The floor refuses early data until the first step after a start, 33 s on average. Not built |
| **Round down to 20 s** | Right clocks all look alike. A start costs a second round trip for 3 to 23 s |

A site that sees many hellos around a step can still estimate a wrong clock's error. A script in its page could read the clock anyway.

**Credentials.** A recorded hello is readable after a seizure. We first thought of excluding `Cookie` and `Authorization`, but sites name their tokens as they like,
so there is a list of harmless fields instead. The audit's own field then kept its fetches out of early data, and nothing failed: it now uses `Pragma`.
A query can hold a token too. It stays early, since a great many plain pages have one.

## A floor from friends

An old disk, a slow clock and wrong witnesses together [lowered every floor](bugs/wrong-witnesses-replay-an-early-request.md). Only friends remember anything then, so each sealed page has a ceiling,
which they give back at a start. Only the last of these was built.

| Option | Why not |
| --- | --- |
| Take early data only below a ceiling that most friends have stored | Routers whose friends are off would take none. A friend could also slow a router's sites by withholding receipts, and so recognise them |
| A floor alone, from whatever the last page said | Nothing bounds what is taken before witnesses have answered, or between the rare pages of a line that saves traffic |
| Friends keep the time in a file of their own | A second store and exchange beside the pages |
| Take early data only below the ceiling that was last sent, and above all that come back | Chosen. No one friend can delay it beyond the first 30 s |

Two first drafts were wrong. Applying the floor to the request that follows a handshake would have cost every reader a third round trip after a start, although that request is no recording.
And ignoring each returned ceiling below the router's own missed a second friend's later page, so pages are told apart by the run that sent them.
