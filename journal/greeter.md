# Pictures at once, without HTTP/2

**Problem.** 0.3.0 sent Chromium's pages and pictures [by HTTP/2](pictures.md), and Chromium ends such connections when the machine's address changes, even on loopback.
Only files with a download's ending went by HTTP/1, whose connections it leaves alone.

HTTP/2 had lifted two limits of six. One is on connections, for each host at each proxy. The other is on pictures, for each host that is not noted as speaking HTTP/2.

| Option | Verdict |
| --- | --- |
| A switch that ignores the change, or turns the scheduler off | Chromium's source has such a setting, but we found no flag or feature for it in the program |
| A network namespace for the browser, in which nothing changes | Not built. Only Linux has them, and some systems refuse them to users |
| Only pictures by HTTP/2 | They still break, and it had cost 1.2 s |
| **HTTP/2 only to have the note made, and HTTP/1 by 64 names for one proxy** | Chosen |

The note is made when an HTTP/2 connection opens, and is not taken back. So the proxy script sends one request for a site to the greeter, which goes away without acting on it. Chromium then
repeats it by itself, asks the script again, and gets the gate. We did not answer with a redirect, which a page can see, or with `HTTP_1_1_REQUIRED`, after which requests could queue for six connections. A request that waits for a connection
is also failed by a change of address.

Against a mock proxy that answers after 1 s, the first page took 2.30 to 2.32 s by HTTP/2 and 2.26 to 2.34 s now. All 50 pictures were asked for at once in 20 starts of 20.

A request that is still connecting, for about a millisecond, can still be broken, and so can HTTP/2 inside `https://`. With a proxy password the gate has one name, as before.

## Firefox's first page

Against the same mock, on two cores, from the request to the last picture:

| | Starts | Median, ms | From the command, ms |
| --- | --- | --- | --- |
| As in 0.3.0 | 12 | 2,370 | 3,500 |
| No content processes launched ahead | 12 | 2,350 | 3,470 |
| That, and 31 settings that turn off its errands | 12 | 2,370 | 3,440 |
| As in 0.3.0, in turn with the next | 12 | 2,310 | 3,380 |
| **Its compiled code kept between starts** | 12 | 2,220 | 2,900 |

We had expected its errands to matter, and they do not. We had once [rejected](pictures.md#firefox) keeping the code, having timed only from the request. It is 17 MB, so it is stored once, at the end.
Firefox compiles most of it only after some seconds, so the very first start and very short ones gain nothing.

Fetching the first page while the browser starts would gain up to a second. But the gate does not know the browser's cookies, so the site would be asked twice.

## The floor

A plain client that asks for all pictures at once ends 0.1 to 0.3 s above two round trips and the bytes, and a running browser about 0.15 s after that.
With links of 50 Mbit/s in place of 10, at the same round trip, the page took 2.3 to 2.4 s and not 3.05, which is the difference in the bytes' time. So only a round trip is left to save, by having the site push
pictures that nobody has asked for. That would fill the narrow link with pictures that the browser has cached, and we did not build it.

One mesh took 0.8 s longer than its round trip explains, for a plain client too. That is what a path would cost that crosses one link twice in the same direction, but we did not count its links' bytes.
The first burst in each mesh put up to 2.8 MB on one link where later ones put 1.23. We suppose that new tunnels overshoot and send again, and did not trace it.
