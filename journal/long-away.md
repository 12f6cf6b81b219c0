# Doors say that a site is long away

**Problem.** In `lanternwick-30000`, 26% of fetches are for a site that sleeps, and 86% of the real run's hellos were retries. One such fetch sent 20 hellos in a minute,
since a hello waited only 10 s at its doors. A member saw a blank window for 45 s.

**Decision.** A guard whose guest has had no leg for a minute says so in the notice that it gave anyway. A herald passes that on once it has it for every holder, and both then hold the hello for 30 s.
The entry marks each notice with its herald. After two heralds, the reader sends one hello inside a control, where the entry cannot see the block's name. If that brings the notice too, the next follows after 25 s.
A hello that brings none returns the stream to its usual retries, and so does the end of its flow, a new way or a new record.

| Trial | Before | After |
| --- | --- | --- |
| Hellos in a minute, for 320 fetches on 40 meshes of 24 routers, half of them unlisted | 20, among 300 real routers | 6 in every one |
| The last of those pages, after the holder has caught up | | Under 2 s |
| All packets of 300 simulated routers that ask 6 times a second for sleeping sites | 1,195,000 | 691,000 |
| The slowest 1% beside `black-hole`, on three seeds | 6.41; 7.15; 5.58 s | The same, to the millisecond |
| Until `wick browse` shows a page, in Chromium and in Firefox | 45 s | 3.3 and 3.5 s |

The third row includes the start of the mesh, and 30 s of load before the sites count as long away. It and the last were measured once. The first four were taken before tethers said whether their gates are exact.

## What each guard is for

- **Any notice as the trigger** was a prototype's. An unlisted block also seems away when its hellos are dropped, so the slowest 1% beside black holes rose from 6.8 to 7.9 s.
- **The guard judges when the hello comes,** and never later. A notice in the 60th second would tell the reader just when the owner had left.
- **A forging guard** has the herald mark its seat as troubled, so the owner's next poll finds it. The new guard's tether then wakes the hello.
- **A detour's notice does not count,** since it may have met the same herald.
- **Revoked links.** Our first version relied on the second signature, and `door.TestARefusedReaderCannotTellWhetherTheHolderIsUp` failed. A link whose revocation cut a stream passes for 30 s more,
  and for the whole night if the owner then shuts the laptop. So a tether now says whether its gates are exact, and only then is the notice given. The cost is that a herald sees those 30 s begin.

## The page

The gate asks the proxy to give up at the notice, and shows a page that reloads itself after a second. That reload waits the usual 45 s while the browser keeps the page on the screen.
A browser takes a reload for the site's own request, and would add cookies that it keeps from a link on another site. So the gate repeats the first request's header.
No other request ends sooner than before.

## Leaks

Study O, with seed 1 and the first version, named 3.2% (2.4 to 4.3) of 1,398 holders by its best analysis, against 3.4% (2.5 to 4.4) in [the last full run](leaks-0.5.md).
Its failures last 40 s on average, so few give the notice.

Study C, in which visitors note when a site is down, ran later with the notice on, without tolls, on 09fd872a with seed 1. It has 1,000 routers, and is no worse than [in 0.6](leaks-0.6.md).

| Observers name an owner in a day | 0.6 | With the notice |
| --- | --- | --- |
| By fetching | 7.4% (6.1 to 8.9) | 7.7% (6.4 to 9.2) |
| By polling | 3.9% | 3.9% (2.9 to 5.1) |
| By both | 11.7% (10.0 to 13.5) | 11.7% (10.1 to 13.6) |

None of its analyses reads the notice itself. One that is told every router's outages names 7.9% (6.5 to 9.7) by polling alone.
