# Taking back weaker promises

A model compared the promises of 0.4.0 and 0.5.0, and each document with the others. It found 18 places where a promise had become weaker,
and 18 where documents disagreed. Several had been reworded after a failing run. The rule now is that the stronger promise stands, and that
whatever breaks it is an open bug. Restoring a sentence fixes nothing, so the tables say which it was.

## Weaker than in 0.4.0

| The promise | Outcome |
| --- | --- |
| What was taken back stays so on an old disk | Fixed: [revoked-link-works-again](bugs/revoked-link-works-again.md). Open: [old-disk-undoes-withdrawal-of-returned-grant](bugs/old-disk-undoes-withdrawal-of-returned-grant.md) |
| A seizure shows no path or query | Open, and no limit: [seizure-reads-link-and-path](bugs/seizure-reads-link-and-path.md) |
| Eight bugs had become "limits", outside the count | Those that a price would remove are fixed or open again. The README counts and describes the others with the open bugs |
| A folder stays up beside an edit that is too slow to copy | Open, and no limit: [follower-refuses-page-as-first-returns](bugs/follower-refuses-page-as-first-returns.md) |
| A second router is in step within 15 s in a large folder too | Fixed: [untold-edit-waits-for-whole-scan](bugs/untold-edit-waits-for-whole-scan.md), which names what is left |
| The others carry on at a retirement | Fixed: [retirement-resets-a-new-request](bugs/retirement-resets-a-new-request.md), [retirement-stops-the-other-follower](bugs/retirement-stops-the-other-follower.md). See [refusals-outrun-a-late-holder](bugs/refusals-outrun-a-late-holder.md) |
| A wrong clock locks nobody out | Listed: [wrong-clock-locks-out-without-witnesses](bugs/wrong-clock-locks-out-without-witnesses.md) |
| Recordings cannot be replayed | Open: [wrong-witnesses-allow-a-replay](bugs/wrong-witnesses-allow-a-replay.md) |
| Releases work side by side | Neither restored nor a bug. That was said of three named releases. Fixes change the wire, and each changelog says whether friends must upgrade together |
| Nobody can tell what a reader reads | Open: [shelves-show-what-others-read](bugs/shelves-show-what-others-read.md), [short-routes-locate-a-reader](bugs/short-routes-locate-a-reader.md), [visits-are-linked](bugs/visits-are-linked.md), [old-key-lists-show-which-link](bugs/old-key-lists-show-which-link.md) |
| A revoked reader learns nothing | Open: [revoked-reader-learns-of-changes](bugs/revoked-reader-learns-of-changes.md). Since fixed: [revoked-reader-fetches-known-pieces](bugs/revoked-reader-fetches-known-pieces.md) |
| A restore gives the site as it was | "To within a minute" is gone. Open: [history-misdated](bugs/history-misdated.md) |
| Plain clauses excused droppers, late edits, feeds and remote programs | Each has an entry: [droppers-still-cost-pages](bugs/droppers-still-cost-pages.md), [same-time-edit-waits-hours](bugs/same-time-edit-waits-hours.md), [feeds-are-not-taken-over](bugs/feeds-are-not-taken-over.md) and, not shown, [remote-program-takes-upload](bugs/remote-program-takes-upload.md) |
| Nothing is published by accident; the budget of memory; one guard; no growth under churn; 50 downloads at 20 kB/s | Stated again, and not measured again. The budget was missed by 5 MiB in the largest run. See [stalled-downloads-fill-the-kernel](bugs/stalled-downloads-fill-the-kernel.md) |
| The folder is live | Fixed: [styles-stay-a-minute-old](bugs/styles-stay-a-minute-old.md) |
| `connect` fails unless all input was read; a router's own ports are never published; keys of `status --json` | Stated again. The code had kept them |
| Failed downloads, their target, and the longest outage after one failure | Stated again, from the reports of 0.5.0. That outage grew from 2.5 s to between 4.1 and 4.5 s |
| Changes of commands and addresses | Not restored. Each has its step in the changelog. See [visitors-come-from-loopback](bugs/visitors-come-from-loopback.md) |

## Documents that disagreed

| The stronger statement | Outcome |
| --- | --- |
| The main promises have no exceptions | It stands. Each exception is a known issue |
| Routers advertise blocks with metrics | This is a means and no promise. A metric to a block would show its owner, so routes lead to doors |
| A seizure shows no credential | It stands. The last ten minutes in memory are part of [seizure-reads-link-and-path](bugs/seizure-reads-link-and-path.md) |
| A seizure shows no link of an earlier day | It stands: [wrong-date-keeps-links-readable](bugs/wrong-date-keeps-links-readable.md), [day-keys-lapse](bugs/day-keys-lapse.md), [old-key-lists-show-which-link](bugs/old-key-lists-show-which-link.md) |
| Paths can be hidden | It stands, so that is no limit |
| A link is revoked for good | It stands. The command now fails until a friend has the news |
| A revoked reader cannot search for the owner | It stands: [old-disk-opens-the-inner-gate](bugs/old-disk-opens-the-inner-gate.md), [inner-gate-vanishes](bugs/inner-gate-vanishes.md) |
| Shelves admit no revoked link | Since fixed: [revoked-reader-fetches-known-pieces](bugs/revoked-reader-fetches-known-pieces.md) |
| A reader cannot tell revocation from absence | It stands: [revoked-reader-learns-of-changes](bugs/revoked-reader-learns-of-changes.md) |
| A `GET` whose router is lost breaks within 30 s | It stands for a router that stops: a folder's download broke in time in 11 runs of 11, and `e2e.TestADownloadFromAFolderBreaksSoonIfItsOnlyHolderStops` keeps that. It is impossible when the only router falls silent, since that looks like a cut, which connections outlast for three minutes |
| A request arrives at most once | It stands for recordings, and for all that is not safe to repeat. A reader cannot know whether a lost router had passed a `GET` on, so it cannot both finish that and never repeat it. `--after-handshake` chooses the second |
| An unconfirmed friend carries no traffic | Fixed: [tiny-mesh-trusts-an-unconfirmed-friend](bugs/tiny-mesh-trusts-an-unconfirmed-friend.md) |
| `browse` stores nothing | Corrected. It would have to erase the bookmarks and passwords that members have saved. Nothing that is read stays on the disk, as 0.4.0 promised |
| Documents are always current | It stands for one router. A second has 15 s, and beyond that see [follower-alone-serves-old-files](bugs/follower-alone-serves-old-files.md) |
| A mirror never goes back in time | It stands: [restore-in-place-passes-for-edits](bugs/restore-in-place-passes-for-edits.md) |
| A thief poses as a site only until the rekey | Corrected in the help. A reader that is cut off cannot know of a rekey. For the rest, see [long-silent-friend-hides-a-rekey](bugs/long-silent-friend-hides-a-rekey.md) |
| Bins keep files for 30 days, and large losses for 30 days after they are confirmed | It stands: [full-disk-empties-the-bin](bugs/full-disk-empties-the-bin.md) |
| Every exception names an open bug | It stands. The known issues have the whole list |
