# An independent test of the one round trip

**Partly gone:** the day keys that it tests, which [the common pass](common-pass.md) has replaced.

A model that wrote none of [that design](one-round-trip.md) tried to break it, with whole routers in virtual time. Days passed by moving all clocks at a restart.

Four bugs were fixed: [witnesses who repeated a wrong time](bugs/witnesses-repeat-a-wrong-time.md), [hellos that outlived their day](bugs/hellos-outlive-their-day.md), [a first beacon's wrong date](bugs/first-beacon-shows-a-wrong-date.md) and [an unsafe `GET`](bugs/unsafe-get-travels-early.md).
Two are open: [a wrong date keeps links readable](bugs/wrong-date-keeps-links-readable.md), and [a wrong clock can lock a reader out](bugs/wrong-clock-locks-out-without-witnesses.md).

## What held

| Promise | Trial |
| --- | --- |
| No earlier day's seed is on the disk | After the fixes, every file of two holders and a backup was searched for every seed, raw, in hex and in base64, over six days and two rekeys. None was found after its day, or outside `day-keys` |
| A lost key file costs only time | One that was deleted or cut short was fetched from the other holder within 50 s. With both garbled, every page still came |
| A recording is not served again | A holder restarted a minute slow and without its floor, and the recording was sent each second for 40 s. It was served again in none of 72 runs, with 3 to 12 routers, and with up to two other slow clocks among six or more. After the fixes, the same went for 48 runs with 2 to 20 routers, and for 20 with a pause, an island, a slow line or clocks that were set back |
| Nothing unsafe is early, and no credential without a visit key | Through both proxies: `POST`, `DELETE`, cookies, queries and `Authorization` |
| Visits are kept apart | Another proxy name, and a browser's request from another site, got no visit key |
| A revoked link gets nothing | Not even a second after its last page, with a shortcut and a visit key |
| A `claims.db` of 0.4.0 opens whole | That release's store wrote 25,000 blocks in up to three versions. Each had its newest after the migration, and at the next opening |

Full disks, real sleep and `wick browse` were not tried.

## Lesser finds

The first two were seen, and the others come from reading the code.

- The seeds of a block that is forgotten while its router is stopped stay until that has run for a minute. They open nothing without the serving key.
- A client whose `User-Agent` does not begin with `Mozilla/` continues its visit even if it says `Sec-Fetch-Site: cross-site`.
- A door gives its own clock until its witnesses have answered, so for a moment after each start or pause, and throughout an island in which it started.
- A site sees a reader's wrong date in hellos that go by that reader's own clock, and can link visits by it.
- A router renews its keys by running time. By arithmetic, one that runs for two hours a day has none on about one day in six.
- A request that another site embeds begins a new visit, which replaces that user's last one. The reader's own next pages then continue it, so the site can tie the two together. The gate of `wick browse` does not do this.
- Damage to the two bytes of the version in `day-keys` stops the router from starting, until the file is deleted.

## A test that changed

`sim.TestSlowRepairShows` failed with these fixes on 2 of 24 seeds, and on none before them. The routes had mended after 28 and 29.6 s, so there was no slow repair to report, and slower links' detection did not change that.
The planted fault now also keeps legs from being probed, and shows on all 24 seeds, before the fixes and after.
