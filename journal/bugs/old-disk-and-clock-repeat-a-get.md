# old-disk-and-clock-repeat-a-get

State: fixed. Rank 3. Harm: wrong answer.

If a holder restarted from an old disk with its clock set back, somebody who had recorded a visitor's first packet could make a program see that plain `GET` once more. A folder or the port for holders answered it again too.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** It was argued in [early data](../early-data.md#left-open), and a test of the session then showed it. A review by a model found that the first fix had left folders and the port for holders out, and had removed that test.

**Cause.** The floor against replays rests on the clock and on one file, and both go back.

**Fix.** [Witnesses](../one-round-trip.md) tell a holder when it started, and it takes no early data from before that. A recording is served again only if most of them are wrong in the same way as its clock.
The port for holders gets a visitor only once that has used the keys of the handshake. A folder counts the age of a first request from its hello, and serves nobody if it was unpublished meanwhile.

**Tried and failed.** Such a holder is in exactly the state in which it first accepted the hello, so no floor of its own can tell the two apart. 0.4.0 made [every request wait](../requests-wait.md) for the handshake, which cost each connection a round trip.

**Test.** `node.TestAnOldDiskWithAWrongClockRepeatsNoRequest` replays a real hello, and sees it served when the witnesses' clocks are set back too.
`daemon.TestAHelloAloneIsNotAnsweredByTheRouter` guards the port for holders, and `daemon.TestAFolderGoesByWhatChangedDuringALongHandshake` the two rules for folders.
