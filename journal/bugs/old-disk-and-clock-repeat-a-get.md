# old-disk-and-clock-repeat-a-get

State: fixed. Rank 3. Harm: wrong answer.

If a holder restarted from an old disk with its clock set back, somebody who had recorded a visitor's first packet could make a program see that plain `GET` once more. A folder or the port for holders answered it again too.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** It was argued in [early data](../early-data.md#left-open), and a test of the session then showed it. A review by a model found that the first fix had left folders and the port for holders out, and had removed that test.

**Cause.** The floor against replays rests on the clock and on one file, and both go back.

**Fix.** Every port gets a visitor only once that has used the keys of the handshake. No recording can. This holds for readers of 0.3.1 too.
A folder still counts the age of a first request from its hello, and serves nobody if it was unpublished during the handshake.

**Tried and failed.** Such a holder is in exactly the state in which it first accepted the hello, so no floor of its own can tell the two apart. [The journal](../requests-wait.md) has the ways of asking others.

**Elsewhere.** A recording still draws the handshake's reply, which only its first reader could read. The floor and its file now guard nothing that the wait does not. They stay, since removing them is a larger change.

**Cost.** The first request of each connection takes [a round trip more](../requests-wait.md#cost). That includes a folder's front page, a mirror's first list, and a holder's first question to another.

**Test.** `daemon.TestAHelloAloneReachesNoProgram` and `daemon.TestAHelloAloneIsNotAnsweredByTheRouter` fail without the fix. They stop a real reader as its hello arrives, so the holder has no more than a recording gives it.
They replace the session's test, which asked of the floor what no floor can do. `daemon.TestAFolderGoesByWhatChangedDuringALongHandshake` guards the two rules for folders.
