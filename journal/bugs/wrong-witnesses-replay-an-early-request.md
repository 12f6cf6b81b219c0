# wrong-witnesses-replay-an-early-request

State: fixed. Rank 3. Harm: wrong answer.

If a reader had set `first_requests` to `early`, its recorded `GET` could reach a site again after that site's router restarted on an old disk with a slow clock, beside witnesses that were wrong too.

**Found by.** An independent review of changed tests, by a model. It is what is left of [a bug of the default](wrong-witnesses-allow-a-replay.md).

**Cause.** Such a request travels with its hello, so only the disk and the time can show that it is a recording.

**Fix.** This entry first called a fix impossible, since such a holder has the same inputs as when the packet was new. That overlooked its friends. Each sealed page now has [a ceiling](../early-data.md#a-floor-from-friends) on the timestamps
that the router takes, and after a start it takes none up to the highest that friends give back.

**What is left.** [Friends may have no recent page](lost-pages-allow-an-early-replay.md).

**Cost.** Four bytes of each page's room. Early requests take a second round trip for up to a minute after a stop, and for six on a line that saves traffic.

**Tried and failed.** A holder that took no early data, which is what such a key comes to at a first visit, ended the bug. But the setting then gained nothing, and two tests of pages in one round trip failed. A reader gets just that by leaving `first_requests` at its default, so it was not kept.

**Test.** `daemon.TestAnOldDiskBesideWrongWitnessesTakesNoEarlierStamp` fails without the fix, on whole routers. `node.TestWrongWitnessesLetNoEarlyRequestRepeat` plays a recording back, with a given floor.
