# Testing clocks, later releases and takeovers

A model that had written none of it tested wire version 6, dated hellos, friends' word on the time, and the parts that a takeover was split into.

## What broke

| Tried | Result |
| --- | --- |
| Six ways to step a clock beside a friend who moves, and a power cut after a step | [Routers were kept out of the mesh](bugs/clock-locks-out-a-moved-friend.md) |
| A pause of all a router's clocks, for one minute and for four | [After the shorter, it kept its slow clock](bugs/frozen-router-keeps-its-slow-clock.md) |
| Going back from a later release | [The door stayed shut](bugs/door-stays-shut-after-a-later-release.md) |
| A tunnel through every fault, with 1,200 seeds | [One left a ping due](bugs/ping-still-due-after-flush.md). None does now |

Nine real routers had a lead of an hour written into their stored dates, and three of them moved. A lone laptop, a household of two, and a lone board that must be dialled
had no tunnel within 100 s before the fix, and each had one after 61 s with it. No real machine's clock was stepped, and none was suspended.

## What held

- **The upgrade of `claims.db`.** A store of 0.6.0 with 12 claims kept them all through 40 kills early in the first start, of which 15 came before the rewrite. On a full disk the router started with all 12, and rewrote the file once it had room.
- **A later release.** A scratch build set every feature bit and spare byte, and sent unknown kinds in tunnels, payloads, the directory, flows, legs, sessions and meetings, but none in routing.
  Ten routers with sites from 0.6.0 were upgraded. Then five ran that build, and then the other five. Each time all 30 ends of tunnels were up, and 50 of 50 pages came.
- **Takeovers.** Twelve scripts on two holders and on repeated requests passed on real routers. A comparison of `web/takeover` with the code that it replaced found no change of a rule.

Sixteen real routers then took mixed requests for 240 s, under kills, pauses, cuts, old disks, rekeys and revocations. Each run had a new seed.

| Run | Requests | Faults | Requests that reached a program too often | Other promises broken |
| --- | --- | --- | --- | --- |
| On a starved machine, before the fixes | 4,412 | 39 | 0 of 3,511 | 733 times |
| After them | 4,303 | 39 | 0 of 3,498 | None |
| Half the routers with the later build | 4,474 | 33 | 0 of 3,573 | None |

In the first run routers waited for a processor twelve times as long as they ran, and one took 47 s to start. Its breaches were waits and broken connections, and were not traced one by one.
Some came from its client, which ignored `Connection: close` after an upload to a site that is told its readers. The later runs heed that field there. The checker noticed all 13 faults that were planted in the second record.

## Wrong guesses

- A router that served nothing after going back from the later build was put down to its door. In fact the two builds came from different commits, and it had refused the other's `hiding.state`. The door's fault was real too, but cost no page.
- A test of feeds that ended with its program still running suggested a stream that a takeover had left open. The program was in the second of sleep that follows its last write. The test now checks that every program has ended.
