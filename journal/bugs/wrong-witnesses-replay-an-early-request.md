# wrong-witnesses-replay-an-early-request

State: open. Rank 3. Harm: wrong answer.

If a reader has set `first_requests` to `early`, its recorded `GET` can reach a site again after that site's router restarts on an old disk with a slow clock, beside witnesses that are wrong too.

**Found by.** An independent review of changed tests, by a model. It is what is left of [a bug of the default](wrong-witnesses-allow-a-replay.md).

**Cause.** Such a request travels with its hello, so only the disk and the time can show that it is a recording.

**Fix.** None is possible for a holder that acts on a reader's first packet by itself. Put its disk back, and set its clock and its witnesses' back as far. It then has the same inputs as when that packet was new, so it serves the packet both times or neither. Only a key that it has made since its start tells the two apart, and a first packet cannot know one, since a new beacon at each start would show which sites are that router's.

**Tried and failed.** A holder that took no early data, which is what such a key comes to at a first visit, ended the bug. But the setting then gained nothing, and two tests of pages in one round trip failed. A reader gets just that by leaving `first_requests` at its default, so it was not kept.

**Test.** `node.TestWrongWitnessesLetNoEarlyRequestRepeat`, which is expected to fail.
