# Time that is lost outside the mesh

**Problem.** Independent tests with real browsers and servers found eight ways in which a fetch was slow or failed while the mesh was sound.
Each row is one script on a few real routers with no added delay, run once before and once after. The changes do not overlap, so each figure is that change's own.

| Case | Before | After |
| --- | --- | --- |
| Chromium saves a zip file | Blocked | Saved |
| A page from nginx by the HTTP proxy | Not compressed | 12,260 bytes, as directly |
| A book of 5 MiB; a text in Windows-1252 | 100% of their size | 19%; 20% |
| A seek in a film that is not yet hashed | 2.30 s | 0.34 s |
| A download through its owner's reboot of a minute | Reset after 26 s | Whole |
| A page on a kept connection, after a restart beside an absent friend | Reset after 46.7 s | Served after 22.1 s, with the first new connection |
| The page behind a form, whose router has died | Nothing after 60 s | 1.5 s |
| Chromium's pause after a change of address | 2.1 to 2.3 s | 0.1 s, on Linux |

## Asking a restarted holder

A `GET` may reach a program once for each restart. But "Gone" does not say that there has been one: a holder also says it of a stream that it has given up.

| Option | Verdict |
| --- | --- |
| Ask again after any "Gone" | Not built. A reader that had slept would repeat its request |
| Reset at once if only the avoided holder answers | Not built. The page is lost, and a late second holder too |
| A random number for each run in the reply | Not built. It needs a field, where the mark has bytes to spare |
| **Three of the mark's eight bytes depend on when the router started** | Chosen. Two runs pass for one once in 16 million times, or within one second, and the reader then only avoids the holder |

A visitor who keeps a stream's id can now tell that a holder has restarted since it last asked. It could tell that before by keeping a stream open.

We first let every request go to a restarted holder, so that a program's download would outlast a crash. But a program that stalls at the same place again then kept its reader
for three minutes, where a test demands a break within 15 s. So only a request with no answer so far goes there.

## A reboot

[0.6.0 promised](stronger-promises.md) that a folder's download breaks within 30 s if its only router stops. But a router cannot tell a reboot from a last stop, since both are one signal,
so either that or the reboot has to give way. The download now waits as it does after a power cut: an early error saves its reader three minutes, and a reset can cost hours.
A page that has not begun, a program's answer, and a download whose holder answers and refuses, all break as soon as before.

## Behind an upload

An ack ahead of every answer would add 39 bytes to each page and each keystroke. So the holder's web layer asks for one, only after a request that is not safe to repeat.
We also tried resetting a request behind a large upload after 25 s, if another holder was there. That broke a connection which outlasts a cut of 40 s today, and was taken out.

## Long texts

Compression is some thirty times as quick as the mesh, so it pays at any length. The limit of 32 MiB bounds the wait for the first byte, and the memory.
A text over 4 MiB is not cached, since the saved time would show a reader that another had asked for it. It takes no turn from shorter texts, and those being sent have at most 64 MiB together.

## Chromium's pause

Chromium waits 2 s before it reads a proxy script again after a change of address. We found no switch for that among its strings.

| Option | Verdict |
| --- | --- |
| A fixed proxy | Six requests at a time: [10.1 s in place of 2.1](pictures.md) for 50 pictures |
| A fixed proxy with HTTP/2 | The same limit, and a change of address then breaks downloads |
| Keep the browser from seeing addresses, by a namespace or a filter on system calls | Not built. By our reading either stops the sandbox of some packaged browsers |
| **Take a copy of the browser's routing socket, and end its subscriptions** | Chosen. Linux lets a parent do that by `pidfd_getfd`. It confines nothing, and where it is forbidden only the pause stays |

Chromium then keeps its last view of the network, which is all that it needs for a proxy on the same machine. One that had last seen no address would tell pages for good that it is offline, so wick waits until the machine has one.
The first address therefore still pauses it: in the script, whose machine starts with none, three changes cost 2.1, 0.1 and 0.1 s. On other systems [the bug stays open](bugs/new-address-stalls-chromium.md).
