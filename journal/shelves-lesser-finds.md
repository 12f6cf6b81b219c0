# Shelves and large folders: lesser finds

**Partly gone:** its shelves, which [the depot](depot.md) replaced.

A model that had built neither read [shelves](shelves.md), [large folders](large-folders.md) and [firm changes](firm-changes.md), and played its main suspicions in virtual time.
It found [doors that locate](bugs/orders-locate-owner-and-reader.md), [also without shelves](bugs/short-routes-locate-a-reader.md), [a sign of what others read](bugs/shelves-show-what-others-read.md),
[unbounded copies](bugs/misses-fill-a-holder.md), [finer sizes](bugs/partly-shelved-answer-shows-its-size.md), and a follower that kept an old file if its meeting stalled just after a signpost.

## Where the draw of shelves went

| Who draws | Verdict |
| --- | --- |
| The holder, from its table | Shows where the holder is |
| The holder, from its memory of doors | The same, once made-up doors have aged |
| The holder, among doors that its guard confirms | A door that is never drawn tells as much |
| A herald | The holder would look a herald up for each draw, which a hostile one can test |
| **The guard** | Built. A reader can probe the guard's table anyway |

The first version asked only when a piece had its turn on the leg, and the test of dying heralds took 17.5 s against its limit of 15. Asking at the first shelvable answer gave 13.0 s, where it had been 11.4.
That test kills two heralds, here the guard among them, about when the first pieces are shelved. Over 12 seeds its slowest page took 5.5 to 15.3 s, against 4.3 to 12.0 s before.
A plain ration of draws let false misses leave a block with no door, so each door that is given up now earns four.

## Lesser finds

These come from reading the code. None was played, and none is mended.

- An order of 320 bytes makes a reader fetch 64 KiB from any door that keeps a shelf. So a hostile site can aim its readers at one volunteer's line, within that router's `limit_mbit`.
- Anyone can ask a door whether it keeps a shelf, and crowd a site to see whether it uses them. If few routers have `shelves = "none"`, that links a site to its owner's door. `keep` does not.
- A piece's flow announces whether its answer is over 80 KiB, which splits one of filler's sizes in two.
- A stranger can fill a shelf's 512 places for requests with 34 a second, or push all its pieces out. Each place may also queue a copy of a piece, beyond the 32 MiB.
- A router's blocks share the limit on lent pieces, which is one more way to test whether two have one owner.
- A reader that resumes while old pieces still arrive may be sent more than 16 orders, and then resets its stream. That takes a trickling flow that has broken only at the holder's end.

## What held when played

1,200 streams with random false orders, acks, misses, lengths and breaks crashed neither end, and left no bytes held. Slow readers got every byte, in one run each:

| The reader's line, kbit/s | 50 KiB straight; by shelves, s | 3,000 KiB straight; by shelves, s |
| --- | --- | --- |
| 64 | 7.5; **27** | 462; 446 |
| 200 | 2.9; 3.8 | 131; 144 |
| 500 | 1.6; 2.1 | 52; 60 |
| 1,000 | 1.2; 1.5 | 26; 27 |

## What held, by reading

- A piece is checked against its hash before it is opened, has a key of its own, and is shared only for equal bytes. No way was found to a wrong byte, a stale page or another reader's answer.
- Hostile orders, acks, misses and resumptions reach no negative offset, and cannot make a loop run for ever. A silent shelf holds no part of the leg's window.
- Whether it came in a bundle, from a helper or from shifted pieces, a file is hashed whole before it takes its name. A backlog counts as lacking, and "in step" always follows a whole scan.
