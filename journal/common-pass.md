# The common pass

## The problem

Release 0.6.0 kept links and requests out of hellos, since whoever seizes a holder opens the recorded ones. So every page took two round trips:
1.60 s against 0.5.0's 0.88 on 9,000 simulated routers. The setting `first_requests = "early"` gave one trip back, and with it a day's links and addresses to a seizure.

A holder that answers a first packet needs two things from it: the request, and proof that the reader is let in. This entry takes the link out of that proof.

## The options

| Option | Result |
| --- | --- |
| The link's pass under a day key, as with `early` | A disk that is seized the same day, or was copied up to two weeks before, shows who read. Removed |
| The secret that all links share, as the proof | A revoked link has it too. With the inner key left out, a prototype served 261 pages to stopped links |
| The inner gate's key as the gate has it | It lags by 30 s for a link whose stream was cut |
| **A hash of the secret and of the key for all stopped links** | Chosen. The real link follows as the reader's first record |
| The common pass for any `GET`, under day keys | A prototype took 672 ms against 1,219 on 300 real routers, but a seized disk showed a day's addresses. Refused |
| The common pass under visit keys too | Not built. Redirects and `--tell-reader` would take two trips on every page, to hide from memory what memory holds anyway |

So without a visit key, only a request that holds no secret may travel: the fixed `GET /`.

## Three holes of the prototype

**An invitation read pages,** since it had the secret. It now has only the secret's hash, the gate, which is all that heralds, key lists and hellos use.
A gate begins with three fixed bytes, and is its own gate. That costs 24 of its 128 bits, and saves a second kind of link in every package between the command line and the leg.

Invitations of 0.6.0 cannot be recalled, and a rekey or a recovery forgets that there were any. So the state does not note that the secret is out, but that it is known not to be.
That is so for a new block and for new links. Any other block asks for every link until `wick rekey --new-links`, as does one that was recovered from its phrase.
At first an upgrade also trusted a first claim with no second router, but [its disk may be older than an invitation](bugs/old-invitation-reads-pages.md).

**Redirects led to the common link.** An answer whose head names the site now waits for the real link, and so takes two trips as before. The mask that keeps links from programs
changes to the real link before the second request. Changing the head back at the reader would save that trip, but the mask would still have to change.

**Only the plain spelling was replaced.** Rather than seek the link in each spelling, the reader holds back any request that has 60 letters or digits in a row once percent signs are undone.
That also covers other sites' links. Base 64 of a link's letters never has a plus or a slash.

## A part of a link

We missed a fourth hole. While no link is stopped, the secret alone gives the common pass, and [the start of a link had the secret](bugs/part-of-a-link-reads-pages.md).

| Option | Result |
| --- | --- |
| State it, and have the audit send a cookie with a wrong pass | Written and not taken, since it narrows a promise |
| Turn slot keys off | Prepared and not taken. The front page would still have the hole |
| An inner gate for every block | [Built later, and removed](bugs/wrong-pass-reads-pages.md). A first page took 40% longer |
| Part of the pass is common to all links | Not built. A pass has 64 bits, and a revoked reader could guess the rest |
| **The long form veils the secret with a hash of the pass** | Chosen. That form is new in this release, so no link that a release has printed changes |

So only somebody who has had a whole link knows the secret. If that link is stopped, the common pass changes. If the holder has merely forgotten it, as on an old disk, it still reads what a first hello can ask for.

The veil has a price. A revoked reader knows the secret, and so can test guesses at another reader's pass against the first 34 letters of that link, with one SHA-256 each. A key list makes each guess take a millisecond or two.
Up to 46 letters, that leaves all 64 bits to guess, and each further letter gives five away. So the first 60 letters are as good as the link.

The audit's wrong pass still changes one bit of the printed link, for any request. It now also tries the true secret with a wrong pass, which it does with a cookie, so that the holder must ask for the pass.

## Other decisions

- **Any change to a block makes its unnamed visitors wait,** whether or not the common pass has changed. A notice that is heard but not yet heeded stops a link without changing that pass.
- **A stale hello gets the question, and no stream.** Otherwise a relay could fill a holder's waiting places with old recordings, which 0.6.0 did not allow at an unlisted site.
- **A language is not taken out of a request,** since a program may answer in it. The default of both browsers passes, and `wick browse` always sends that. A reader whose own browser asks for another takes two trips.
- Unnamed visitors of one entry share one place in a crowded holder's shares, as the readers of one link do.

## What it gains by itself

Ten real routers ran on one machine, with no delay but their own padding, beside a mesh of 0.6.0 on the same three cores. Three readers each fetched 50 KiB eight times with curl, as a new visitor each time.
The same file was asked for as `/` and as `/index.html` in turn, so those two columns differ only by the common pass. Figures are the median and the slowest of 24, in ms.

| Run | 0.6.0, `/` | Now, `/index.html` | Now, `/` | Now, a later page, by its visit key |
| --- | --- | --- | --- | --- |
| 1 | 362; 389 | 346; 365 | 179; 212 | 178; 192 |
| 2 | 309; 350 | 374; 392 | 194; 214 | 193; 213 |
| 3 | 318; 420 | 328; 404 | 171; 224 | 170; 209 |

A front page takes 0.52 of two trips in each run. The lab never fetches `/`, so the common pass does not move the main number.

Curl, Chromium and Firefox take one trip through both proxies, and both browsers under `wick browse`. The last failed at first in Firefox, which there says `Sec-Fetch-Site: cross-site` and `Priority: u=1, i`.

## Checks

Stopped links got nothing in 196 requests at two holders, and six pages with the inner key left out of the holder's pass. Only 16 pages of that run came by the common pass, since links change there all the time.
Planted faults also failed the tests of doubted visitors, of unheeded notices and of real browsers.

| Study, seed 1 | Before | After |
| --- | --- | --- |
| I: an owner by fetching; a reader by the site; what a friend reads, pooled | 3.4; 3.9; 19.7 | 3.4; 3.9; 16.4 (9.3 to 27.2) |
| H, against 0.6.0's figures: an owner; what a friend reads by sizes; pooled | 0.25; 8.9; 26.5 | 0.25; 9.0; 25.7 |

Their readers fetch no front page, so they judge only visit keys and the new hello. A first hop can tell one trip from two, and so learns that a visit began at a front page or that a request is a later one. No study scores that.
