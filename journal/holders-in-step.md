# Keeping a site's routers in step

**Partly gone:** only its invitations and passes stay.

## The problem

A second holder is the only answer to downtime and to crowds, and in 0.2 its files and links were carried over by hand. It should be possible to give the job to a friend,
without either learning where the other is.

## Decisions

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| What does an invitation hold? | A pass that works for one router, which then fetches the serving key | The serving key itself. A line in a chat log would have stayed good until the next rekey |
| Who may write? | The first holder only | Any holder. That needs a rule for clashes, and lets a friend's router change your files |
| How is one holder retired? | A newer claim, which the others fetch with their own keys | Asking it to stop. It has the serving key, so that binds only an honest one |
| How do followers know which is ahead? | A count that the first holder keeps | Its clock, which would identify the machine |
| How does a follower find the others? | It tries the herald's picks | An address for each holder, which heralds could then watch apart |
| Push or ask? | The follower asks every 2 to 4 s | A push is quicker by 3 s, but makes the two routers' traffic coincide with each change |
| What does it do while it is behind? | It answers Elsewhere | Serving old pages, or making readers wait for a copy of any size |

A follower's proof signs the current claim, and not a constant. Followers hear each other's proofs, so a retired one could otherwise have repeated another's, and fetched the new key.

## Measured

Ten real routers in a ring with its diameters, on one shared 32-core machine with a load of 40 to 60. One was the first holder of 501 files, and two followed it. Eight clients fetched a numbered
50 KiB page without pause, and every answer was checked. In each of five rounds a follower was killed or paused, the page changed and a link was revoked. Then the first holder was killed as
that follower returned, and later came back. A relay added the delay to each link.

| | No delay | 60 ms on each link |
| --- | --- | --- |
| Pages: median, slowest 1%, slowest | 0.19, 0.92, 1.6 s | 0.83, 2.6, 5.9 s |
| Pages failed or wrong | 0 of 5,858 | 0 of 1,577 |
| Visits with a revoked link that got in | 0 of 90 | 0 of 90 |
| `holder join` | 1.8 to 2.0 s | 6.8 to 6.9 s |
| A changed file reaches both followers | 4.7 to 6.2 s | 6.0 to 8.7 s |
| A new link does | 0.2 to 2.7 s | 0.9 to 4.5 s |
| The returning follower has the other's page | 0.9 to 1.0 s | 5.6 to 6.0 s |
| Both are in step after the first's return | 3.0 to 4.5 s | 5.3 to 7.1 s |
| The longest that an old page was served after a change | 11.6 s | 9.3 s |

The least that a change can take is the mirror's pause of 3 to 6 s and three round trips: for the list, a connection and the file.

## What failed on the way

The first version passed all its tests with real routers, and then failed three ways under that load.

1. **A follower served an old page for 135 s** while the other was up. The likely cause, which a test now reproduces, is that the first holder died after the other had copied the page, and before that had
   heard the edition's number. With files that matched no number it offered none. Such a copy now takes the odd number after its last.
2. **One look missed a holder that was up,** and old pages went out for 6 s. We had assumed that consecutive picks reach every holder. But a herald passes the pick of one that has just died to any other, which can be the asker.
   A returning follower now looks three times and for 5 s. With nobody else up, its first page takes 6.7 s.
3. **One to nine pages in a run were reset,** and those that we timed fell where a follower was sending readers on. It accepted a stream and then sent it away, and a reader that misses that record resumes, and is told Gone.
   We did not catch one in a trace. The follower now answers the hello itself with Elsewhere, which leaves nothing to resume, and the two runs since had none.

The audit then found a fourth. A follower refused a port that only the first holder publishes while it did not hear that one, and 2 of 1,245 requests failed just after the first's return.
It also refused ports that it had yet to hear of. Now only the first holder says that a port is closed, which also removed a special case.

At first a follower looked for an absent first holder every few seconds for ever: 21 visits in 30 s. It now slows to one look in 1 to 2 minutes, and the first holder calls when it is back.

## What observers make of it

The holders' visits carry no note, are padded like any reader's and come at random times, but they never stop. Observers can match them between two legs without a link or a door (runs M and O in [the manual](figures/leaks.md#runs)).
That pairs both holders for 0.14% of unlisted blocks, and finds the second for 0.54% if the first is known, while either is named for 0.82%. Pairing needs an observer beside each, and naming needs one beside either and one at a door.

We had not expected the other result. Over a day, either holder is named for 2.4% of unlisted blocks, where a block that nobody reads shows nothing. A follower is a reader that never leaves.
The run's 48 separate visits give heralds more chances than one long stream would, so that is an upper bound. We built nothing against it.
