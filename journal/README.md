# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed on the way. An entry describes the code of
its day, and is not brought up to date. For how wick works now, read [the architecture](../docs/architecture.md).

The last column says whether that code is still there. **Gone** means that it has been removed or replaced, and the entry stays for its reasons and figures.

## Tunnels

| Entry | Its code |
| --- | --- |
| [One initiator, and a sealed envelope around Noise](tunnel-handshake.md) | In use |
| [A rate that only evidence can move](tunnel-congestion.md) | In use |
| [Delay that a line adds at one step](holdups.md) | In use |
| [Lines that stall, crawl or cost money](stalls.md) | Partly gone: [routes now leave a stalling link](the-split.md) |
| [A cushion on lines that hold packets](cushion.md) | In use |
| [Routers that are short of processor time](starved-routers.md) | In use |
| [Telling a longer path from a queue](rising-delay.md) | In use |
| [A cold tunnel's first flight](cold-tunnels.md) | **Gone.** No limit was kept |
| [Reaching a friend from any network](reaching-friends.md) | Partly gone: a note no longer spreads [from its writer](walking-notes.md) |
| [A note walks before it spreads](walking-notes.md) | In use |
| [Gateways that depart from UPnP](gateway-quirks.md) | In use |
| [Leaving a lossy link](lossy-links.md) | In use |
| [Leaving a router that stutters, or whose line narrows](ailing-routers.md) | In use |
| [Shares of a slow line](shares.md) | **Gone.** They slowed pages more than they helped |
| [Splitting the tunnel and the legs](smaller-types.md) | In use |
| [Many senders, one slow line](crowded-lines.md) | In use |
| [Routes leave a steady link sooner](earned-patience.md) | In use |
| [Long, lossy lines](long-lossy-lines.md) | In use |
| [Room for later releases](room-for-later-releases.md) | In use |
| [Passing a release between friends](passing-a-release.md) | In use |
| [Testing clocks, later releases and takeovers](testing-clocks-and-later-releases.md) | A record of 0.7 |

## Routes and the directory

| Entry | Its code |
| --- | --- |
| [Routes to doors, and a repair that follows the mesh](door-routes.md) | In use |
| [How long a repair waits](repair-waits.md) | Partly gone: its routes to blocks are now [routes to doors](door-routes.md) |
| [Dead routes that never died](dead-routes.md) | Partly gone: its routes to blocks |
| [Flapping is ranked last, and never suppressed](flapping.md) | Partly gone: its routes to blocks |
| [Why a split cost twice the updates](the-split.md) | In use |
| [Holding routes down while the processor is late](late-pace.md) | In use, but not its two other trials |
| [A directory apart from the routes](directory.md) | In use |
| [Catching up without being flooded](catch-up.md) | **Gone.** [The directory](directory.md) replaced it |
| [A file of cells for claims](claim-store.md) | In use |
| [A price for blocks, in place of a wall](minting.md) | In use |
| [A minter who waits](patient-minting.md) | In use |
| [Owners that keep a flood going](beacon-storm.md) | **Gone.** Failures [no longer need a beacon](legs-and-junctions.md) |
| [An overload that fed itself](overload.md) | Partly gone: the rules for beacons |
| [Growing to 30,000 routers](growth.md) | In use |
| [Time without feedback](time-without-feedback.md) | In use |
| [A friend's silence outlasts a quick restart](silence-outlasts-a-restart.md) | In use |
| [Doors open on routers that stay on](doors-that-stay-on.md) | In use |

## Flows and sessions

| Entry | Its code |
| --- | --- |
| [Flows are reliable byte pipes](flows-as-byte-pipes.md) | In use |
| [Sending the shortest transfer first, by announced size](shortest-first.md) | In use |
| [Connections without TCP](direct-streams.md) | In use |
| [Early data without replay, and without trusting clocks](early-data.md) | In use, with [witnesses](one-round-trip.md) besides |
| [Requests wait for the handshake](requests-wait.md) | **Gone.** [Day keys](one-round-trip.md) replaced it |
| [Filler that rounds an answer's size](filler.md) | In use, with a record of its own |
| [Racing heralds, and answering straight to the entry](races.md) | In use |
| [Three rules for calm pages](calm-pages.md) | In use |
| [Telling an overload from a burst](backlogs.md) | In use |
| [Crowds, floods and retries](crowds.md) | **Gone.** [One pool](session-pool.md) replaced it |
| [One pool at the holder, and rescues that tell a queue from a failure](session-pool.md) | Partly gone: its rescues, and its fixed rate of admission |
| [Busy blocks on narrow legs](busy-blocks.md) | **Gone.** So are its extra legs, and [its order of queues](shortest-first.md) |
| [A busy owner's replies choose their own leg](busy-owners.md) | **Gone.** By default a site has [one guard](crowded-sites.md) |
| [Stand-ins that do no harm](stand-ins.md) | **Gone** |
| [A takeover is a retry above the session](takeover-by-retry.md) | In use |
| [A page in one round trip](one-round-trip.md) | Partly **gone**: [the common pass](common-pass.md) replaced day keys |
| [The common pass](common-pass.md) | In use |
| [Slot keys under a lock that friends keep](slot-keys.md) | In use |
| [The gate for slot keys](slot-keys-gate.md) | In use |
| [Friends store the locks that they keep](lost-locks.md) | In use |
| [Admission: one window at each end of a leg](admission.md) | In use |
| [Which late page goes first](late-pages.md) | In use |
| [Shelves: serving a crowd from a home line](shelves.md) | **Gone.** [The depot](depot.md) replaced them |
| [A depot at the guard](depot.md) | In use |
| [Copies of a depot at the heralds](copies-at-heralds.md) | In use |
| [A wide leg](wide-leg.md) | In use |
| [Shelves and large folders: lesser finds](shelves-lesser-finds.md) | In use for large folders |
| [A stream is a pipe and one of two halves](parts-of-a-stream.md) | In use |
| [Members and the simulator follow one rule for a takeover](one-rule-for-takeovers.md) | In use |
| [Time that is lost outside the mesh](outside-the-mesh.md) | In use |
| [A page's parts come along](parts-come-along.md) | In use |
| [Doors say that a site is long away](long-away.md) | In use |

## Legs, and routers that drop

| Entry | Its code |
| --- | --- |
| [One probe, one junction and one team in place of `hide`](legs-and-junctions.md) | Partly gone: [only the reader retries](only-the-reader-retries.md) now, and [polls](polls.md) replaced self-tests |
| [Only the reader retries](only-the-reader-retries.md) | In use |
| [Readers who wait for a dead owner](dead-owners.md) | In use |
| [One guard for a busy site, and what that costs](crowded-sites.md) | In use |
| [Telling a slow leg from a spoiled one](slow-legs.md) | **Gone,** with [the package that had it](legs-and-junctions.md) |
| [Finding a way past a friend that swallows flows](detours.md) | **Gone.** Today's detours are the reader's |
| [Getting round routers that swallow flows](droppers.md) | Partly gone: all that is from 0.1 |
| [Waiting less beside droppers](waits-beside-droppers.md) | In use |
| [Who leaves a full door](full-doors.md) | In use |
| [Polls in place of self-tests](polls.md) | In use |
| [Making way for an allowed friend](allowed-friends.md) | In use |
| [One kind of inquiry for entries, guards and friends](controls.md) | In use |
| [An independent test of gates, handshakes, inquiries, admission and catching up](network-lesser-finds.md) | In use |

## Hiding owners and readers

| Entry | Its code |
| --- | --- |
| [Near guards, four heralds, and padded replies](guards-and-padding.md) | Partly gone: its model and its numbers. See [entries](entries.md) |
| [An entry for every reader, from the same pool as its guard](entries.md) | In use |
| [Leaks that the analyses found](leaks-found.md) | Partly gone: the mends from 0.1 |
| [A guard that is also a herald](guard-as-herald.md) | **Gone,** with 0.1's beacons |
| [Naming a busy owner](busy-owners-named.md) | In use |
| [A public site over a day](second-friends.md) | In use |
| [What an island can learn](islands-and-beacons.md) | In use |
| [An owner's first visit](first-visits.md) | In use |
| [Stopping a revoked link at the herald](inner-gates.md) | In use |
| [The leak studies of 0.5](leaks-0.5.md) | In use |
| [The leak studies of 0.6](leaks-0.6.md) | In use |
| [A mesh of laptops at night](nights.md) | In use |
| [What wick cannot know](what-wick-cannot-know.md) | In use |

## The running router

| Entry | Its code |
| --- | --- |
| [The event loop](event-loop.md) | In use, in `router/engine` |
| [Where one router's time goes](router-costs.md) | In use |
| [Fewer wake-ups, without making pages wait](patient-packets.md) | Partly gone: [trains](trains.md) replaced its timer |
| [Trains: one wake-up for many packets](trains.md) | In use |
| [What a router must cost, and what it could shed](cold-routers.md) | In use |
| [Running out of file descriptors](descriptors.md) | In use |
| [Stopping without leaving anyone waiting](stopping.md) | In use |
| [How commands change a router](router-directory.md) | In use |
| [Who ends a program's TCP connection on the network interface](interface-tcp.md) | In use |
| [The status page is a command, not a port of the router](status-page.md) | **Gone.** [The home page](home-page.md) replaced it |
| [What a router enforces](enforcing.md) | In use |
| [Joining with one message](invitations.md) | In use |
| [A home page in place of the status page](home-page.md) | In use |
| [Less to learn, and safer defaults](safe-defaults.md) | Partly gone: sites are [no longer dark by default](nights.md) |

## Keys and holders

| Entry | Its code |
| --- | --- |
| [One phrase for every block](recovery-phrase.md) | In use |
| [What an old copy of a block may do](stale-copies.md) | In use |
| [Revoking a link at every holder](revoking.md) | In use |
| [Keeping a site's routers in step](holders-in-step.md) | Partly gone: only its invitations and passes stay |
| [What an old disk learns from the mesh](old-disks.md) | In use, but [additions now return](sealed-copies.md) |
| [Friends keep a sealed copy](sealed-copies.md) | In use, at [another pace](saved-at-a-friend.md) |
| [Editions, restless files and stepping in](editions.md) | Partly gone: its numbers, marks and origins |
| [Telling a follower that it is out of date](floors.md) | **Gone** |
| [One point at which a command commits](one-commit-point.md) | In use |
| [A notice ends only what was decided before it](notices-and-decisions.md) | Partly gone: a renewed copy pauses, and compares no clocks |
| [Claims and links are ordered by a hidden clock](claims-by-the-clock.md) | In use |
| [Lost folders, old disks and the rank of followers](lost-folders.md) | **Gone** |
| [Holders that merge](holders-that-merge.md) | In use |
| [How holders meet](holders-that-meet.md) | In use |
| [Scanning a folder into an edition](folder-scans.md) | In use |
| [Copies that follow a goal, path by path](copies.md) | In use |
| [History](history.md) | Partly gone: [history by evidence](history-by-evidence.md) replaced its times, gaps, losses and expiry |
| [What a history covers](history-coverage.md) | **Gone.** [History by evidence](history-by-evidence.md) replaced it |
| [What passes between holders, and what it shows](leaks-between-holders.md) | In use |
| [Bytes within a meeting](bytes-in-meetings.md) | In use |
| [Large folders](large-folders.md) | In use |
| [Firm changes](firm-changes.md) | In use |
| [Edits that no second router has copied yet](uncopied-edits.md) | In use |
| [Publishing a change](publishing-a-change.md) | In use |
| [Arbiters for second routers](arbiters.md) | In use |
| [Arbiters, tested by another](arbiters-tested.md) | A record of 0.7 |
| [Second routers as a state machine, and its model](replica-model.md) | In use |
| [A backup is never replaced](backups-are-never-replaced.md) | In use |
| [Saved means that a friend has it](saved-at-a-friend.md) | In use |
| [A router that has not caught up commits to nothing](unchecked-routers.md) | In use |
| [Testing sealed copies with receipts](testing-saved-at-a-friend.md) | A record of 0.7 |
| [History by evidence](history-by-evidence.md) | In use |
| [An independent test of histories](history-tested.md) | A record of 0.7 |
| [The door of an old disk](doors-of-old-disks.md) | In use. The new door is gone |

## Publishing and reading

| Entry | Its code |
| --- | --- |
| [What a published folder must not say](folder-privacy.md) | Partly gone: its tag |
| [Telling one version of a file from another](folder-versions.md) | Partly gone: [the tags of large files](folder-lists.md) |
| [A folder's list, and copying by it](folder-lists.md) | Partly gone: followers [no longer copy by lists](copies.md) |
| [Holding back authors and places](held-back.md) | In use |
| [Where a visitor seems to come from](visitors-address.md) | Partly gone: the random address, the line filter and the phrases |
| [A browser that keeps to the mesh](browser.md) | Partly gone: its list of secure hosts, and its redirect from nicknames |
| [What pages learnt in 0.2's browser](browser-leaks.md) | Partly gone: [a public site is no longer secure](public-sites-and-forms.md) unasked |
| [Hiding which public site a browser started at](public-sites-and-forms.md) | In use |
| [Fifty pictures at once](pictures.md) | Partly gone: [nothing travels by HTTP/2](greeter.md) now |
| [Pictures at once, without HTTP/2](greeter.md) | In use |
| [The bin](bin.md) | Partly gone: [history by evidence](history-by-evidence.md) replaced the 30 days and the thinning |
| [What the fixes of 0.6 cost the main job](price-of-0.6.md) | Measured |
| [What the defaults cost and gain since 0.6](defaults-after-0.6.md) | Measured |
| [The audit on fresh seeds](fresh-seeds.md) | Measured |
| [Consent to erase](consent-to-erase.md) | Partly gone: only the rule for a full disk remains |
| [Lapses and remains](lapses-and-remains.md) | Partly gone: [history by evidence](history-by-evidence.md) replaced its lapses |
| [Turns at a folder's disk](disk-turns.md) | In use |
| [One exchange for three HTTP hops](one-exchange.md) | Partly gone: holders no longer use it |
| [The holder's side of the web](holders-web-side.md) | Partly gone: the refusal of uploads that quote a request |
| [What a port speaks](what-a-port-speaks.md) | In use |
| [Lesser finds in the web layer](web-layer-lesser-finds.md) | A list of what is left |
| [An inbox](inbox.md) | In use |
| [Later pages](later-pages.md) | Partly gone: the gate's checks, since [parts come along](parts-come-along.md) |
| [Edge cases that the manual leaves to the program](edge-cases.md) | In use |
| [A manual by the member's jobs](manual.md) | In use |
| [A protocol description that can be read](short-manual.md) | In use |
| [A writer's jobs, done from the manual](a-writers-jobs.md) | In use |
| [Resets beside a working holder](resets-beside-a-working-holder.md) | In use |
| [Keeping a link from a page's scripts](aliases.md) | In use |
| [A button acts on what was on screen, or refuses](buttons.md) | In use |
| [A writer who never sees a terminal](no-terminal.md) | In use |
| [Windows](windows.md) | In use |
| [A site that exists already](a-site-that-exists.md) | In use |
| [Pages from Word and OpenDocument files](pages-from-documents.md) | In use |
| [Heads as they come](heads-as-they-come.md) | In use |
| [An independent test of aliases, longer links and the home page](test-of-aliases-links-and-buttons.md) | A record of 0.7 |

## The lab, tests and whole runs

| Entry | Its code |
| --- | --- |
| [One result on any number of cores, with every state checked for loops](simulator.md) | In use |
| [Shaping five million packets a second](lab-shaper.md) | In use |
| [Measuring routers, and not the lab's machines](lab-machines.md) | In use |
| [Explaining a slow fetch without tracing it](explanations.md) | In use |
| [Which test needs each mechanism](mechanism-tests.md) | In use |
| [Tests that failed now and then](unsteady-tests.md) | In use |
| [Hostile routers as real processes](hostile-processes.md) | In use |
| [One launcher, and one clock for the core's tests](harness.md) | In use |
| [Whole routers in virtual time](virtual-time.md) | In use |
| [A simulator that fetches as routers do](true-lab.md) | In use |
| [What an outside check found](audit.md) | In use |
| [Why the audit missed what members found](audit-scenes.md) | In use |
| [Auditing 0.3: bad lines, followers and fewer excuses](audit-0.3.md) | In use |
| [What programs and disks do to a router](audit-habits.md) | In use |
| [The baseline](baseline.md) | **Gone.** It is the commit that others are measured against |
| [Full size and the baseline, in 0.1](full-size-0.1.md) | A record of 0.1 |
| [0.2 at full size](full-size-0.2.md) | A record of 0.2 |
| [0.3 at full size](full-size-0.3.md) | A record of 0.3 |
| [Timing 0.3 beside earlier releases](beside-earlier-releases.md) | A record of 0.3 |
| [Limits that break no promise](limits.md) | In use |
| [The runs before 0.4.0](release-0.4.md) | A record of 0.4 |
| [What the fixes of 0.4 cost in speed](cost-of-0.4.md) | In use |
| [Checks that share the cores](quick-checks.md) | In use |
| [A lab that is true to members' homes](members-homes.md) | In use |
| [A router measures its uplink](measured-uplinks.md) | In use |
| [Tolls: spreading routes without counting traffic](tolls.md) | Built, and off by default |
| [A review of the checks that changed after 0.6.0](checks-reviewed.md) | A record of 0.7 |

The folder [reports](reports) has the summaries of runs that these entries cite.
| [Beside Tor](beside-tor.md) | In use |
| [An independent test of the one round trip](round-trip-lesser-finds.md) | In use |
| [Lesser finds in the writer's features](writers-features-lesser-finds.md) | In use |
| [The audit of the features of 0.5](audit-0.5.md) | In use |
| [What the slowest pages wait for](what-the-tail-is.md) | In use |
| [The release at full size](full-size-0.5.md) | In use |
| [Where the time goes](where-the-time-goes.md) | In use |
| [Upgrading to 0.5](upgrading-to-0.5.md) | In use |
| [Fault scripts, hostile trials and fuzzing before 0.5](fault-runs-0.5.md) | In use |
| [Taking back weaker promises](stronger-promises.md) | In use |

## Bugs

Each bug has a file that says who found it, how it showed, its cause, its fix and its test. Rank 1 is the worst. A bug that is *not shown* did not appear when it was tried, and a *closed* report was explained by another entry, or cannot be followed up. A *limit* is what no design removes.

<!-- From journal/bugs, by "go test ./internal/harness/knownbug -update". -->

| Bug | Harm | Rank | State |
| --- | --- | --- | --- |
| [added-close-cuts-accepted-upload](bugs/added-close-cuts-accepted-upload.md) | lost data | 1 | fixed |
| [backup-advises-force-and-loses-more](bugs/backup-advises-force-and-loses-more.md) | lost data | 1 | fixed |
| [backup-replaces-other-claims](bugs/backup-replaces-other-claims.md) | lost data | 1 | fixed |
| [block-forget-wipes-key-first](bugs/block-forget-wipes-key-first.md) | lost data | 1 | fixed |
| [cancel-misreads-a-local-path](bugs/cancel-misreads-a-local-path.md) | lost data | 1 | fixed |
| [cancel-misses-an-unpublished-folder](bugs/cancel-misses-an-unpublished-folder.md) | lost data | 1 | fixed |
| [case-rename-deletes-file](bugs/case-rename-deletes-file.md) | lost data | 1 | fixed |
| [connect-cuts-upload-and-succeeds](bugs/connect-cuts-upload-and-succeeds.md) | lost data | 1 | fixed |
| [connect-succeeds-after-an-early-reset](bugs/connect-succeeds-after-an-early-reset.md) | lost data | 1 | fixed |
| [connect-succeeds-when-site-hangs-up](bugs/connect-succeeds-when-site-hangs-up.md) | lost data | 1 | fixed |
| [copying-back-wipes-follower](bugs/copying-back-wipes-follower.md) | lost data | 1 | fixed |
| [curl-upload-is-cut-and-succeeds](bugs/curl-upload-is-cut-and-succeeds.md) | lost data | 1 | fixed |
| [dead-share-empties-follower](bugs/dead-share-empties-follower.md) | lost data | 1 | fixed |
| [erasure-takes-a-later-accident](bugs/erasure-takes-a-later-accident.md) | lost data | 1 | fixed |
| [erasure-takes-another-file](bugs/erasure-takes-another-file.md) | lost data | 1 | fixed |
| [failed-new-links-strike-later](bugs/failed-new-links-strike-later.md) | lost data | 1 | fixed |
| [fast-clock-hastens-an-erasure](bugs/fast-clock-hastens-an-erasure.md) | lost data | 1 | fixed |
| [forgotten-inbox-swallows-deliveries](bugs/forgotten-inbox-swallows-deliveries.md) | lost data | 1 | fixed |
| [init-overwrites-settings](bugs/init-overwrites-settings.md) | lost data | 1 | fixed |
| [keys-remove-erases-and-denies-it](bugs/keys-remove-erases-and-denies-it.md) | lost data | 1 | fixed |
| [keys-remove-side-by-side-loses-keys](bugs/keys-remove-side-by-side-loses-keys.md) | lost data | 1 | fixed |
| [leap-lets-follower-set-mirror-back](bugs/leap-lets-follower-set-mirror-back.md) | lost data | 1 | fixed |
| [lent-backup-gives-site-to-anothers-phrase](bugs/lent-backup-gives-site-to-anothers-phrase.md) | lost data | 1 | fixed |
| [lower-limit-strands-retired-deliveries](bugs/lower-limit-strands-retired-deliveries.md) | lost data | 1 | fixed |
| [mending-at-once-wipes-follower](bugs/mending-at-once-wipes-follower.md) | lost data | 1 | fixed |
| [mending-by-another-path-wipes-follower](bugs/mending-by-another-path-wipes-follower.md) | lost data | 1 | fixed |
| [mending-ends-before-older-files-are-replaced](bugs/mending-ends-before-older-files-are-replaced.md) | lost data | 1 | fixed |
| [mending-sets-lagging-follower-back](bugs/mending-sets-lagging-follower-back.md) | lost data | 1 | fixed |
| [mirror-bins-a-file-that-it-says-it-kept](bugs/mirror-bins-a-file-that-it-says-it-kept.md) | lost data | 1 | fixed |
| [mirror-writes-through-short-names](bugs/mirror-writes-through-short-names.md) | lost data | 1 | fixed |
| [moved-inbox-strands-retired-deliveries](bugs/moved-inbox-strands-retired-deliveries.md) | lost data | 1 | fixed |
| [new-reader-holes-upload-to-old-site](bugs/new-reader-holes-upload-to-old-site.md) | lost data | 1 | fixed |
| [new-router-sets-mirror-back](bugs/new-router-sets-mirror-back.md) | lost data | 1 | fixed |
| [new-site-belongs-to-restored-phrase](bugs/new-site-belongs-to-restored-phrase.md) | lost data | 1 | fixed |
| [old-disk-after-an-edit](bugs/old-disk-after-an-edit.md) | lost data | 1 | fixed |
| [old-disk-loses-a-batch-of-readers](bugs/old-disk-loses-a-batch-of-readers.md) | lost data | 1 | fixed |
| [old-disk-loses-reader-of-unlisted-site](bugs/old-disk-loses-reader-of-unlisted-site.md) | lost data | 1 | fixed |
| [old-disk-loses-readers-added-side-by-side](bugs/old-disk-loses-readers-added-side-by-side.md) | lost data | 1 | fixed |
| [old-disk-undoes-new-commands](bugs/old-disk-undoes-new-commands.md) | lost data | 1 | fixed |
| [old-disk-unnoticed-while-hashing](bugs/old-disk-unnoticed-while-hashing.md) | lost data | 1 | fixed |
| [other-inbox-spends-kept-deliveries](bugs/other-inbox-spends-kept-deliveries.md) | lost data | 1 | fixed |
| [own-backup-brings-back-anothers-phrase](bugs/own-backup-brings-back-anothers-phrase.md) | lost data | 1 | fixed |
| [partial-disk-loss-passes-for-deletions](bugs/partial-disk-loss-passes-for-deletions.md) | lost data | 1 | fixed |
| [partial-restore-passes-for-edit](bugs/partial-restore-passes-for-edit.md) | lost data | 1 | fixed |
| [proxy-cuts-accepted-upload](bugs/proxy-cuts-accepted-upload.md) | lost data | 1 | fixed |
| [proxy-drops-trailers](bugs/proxy-drops-trailers.md) | lost data | 1 | fixed |
| [quiet-follower-misses-a-rekey](bugs/quiet-follower-misses-a-rekey.md) | lost data | 1 | fixed |
| [reader-header-hides-breaks](bugs/reader-header-hides-breaks.md) | lost data | 1 | fixed |
| [reader-header-holes-upload](bugs/reader-header-holes-upload.md) | lost data | 1 | fixed |
| [removed-mount-point-empties-follower](bugs/removed-mount-point-empties-follower.md) | lost data | 1 | fixed |
| [rename-deletes-followers-copy](bugs/rename-deletes-followers-copy.md) | lost data | 1 | fixed |
| [renewed-copy-takes-down-the-original](bugs/renewed-copy-takes-down-the-original.md) | lost data | 1 | fixed |
| [renewed-old-disk-sets-follower-back](bugs/renewed-old-disk-sets-follower-back.md) | lost data | 1 | fixed |
| [restore-across-a-restart-empties-follower](bugs/restore-across-a-restart-empties-follower.md) | lost data | 1 | fixed |
| [restore-onto-new-share-empties-follower](bugs/restore-onto-new-share-empties-follower.md) | lost data | 1 | fixed |
| [reused-copy-opens-to-an-inbox](bugs/reused-copy-opens-to-an-inbox.md) | lost data | 1 | fixed |
| [second-rekey-stops-no-erasure](bugs/second-rekey-stops-no-erasure.md) | lost data | 1 | fixed |
| [second-upgrade-drops-friend-and-site](bugs/second-upgrade-drops-friend-and-site.md) | lost data | 1 | fixed |
| [slow-clock-empties-the-bin](bugs/slow-clock-empties-the-bin.md) | lost data | 1 | fixed |
| [takeover-confirms-anothers-losses](bugs/takeover-confirms-anothers-losses.md) | lost data | 1 | fixed |
| [takeover-drops-accepted-upload](bugs/takeover-drops-accepted-upload.md) | lost data | 1 | fixed |
| [tell-reader-eats-upload](bugs/tell-reader-eats-upload.md) | lost data | 1 | fixed |
| [unix-socket-cut-upload-looks-whole](bugs/unix-socket-cut-upload-looks-whole.md) | lost data | 1 | fixed |
| [unix-socket-cut-upload](bugs/unix-socket-cut-upload.md) | lost data | 1 | fixed |
| [unlisting-strands-deliveries](bugs/unlisting-strands-deliveries.md) | lost data | 1 | fixed |
| [unmounted-disk-empties-follower](bugs/unmounted-disk-empties-follower.md) | lost data | 1 | fixed |
| [unmounted-drive-wipes-follower](bugs/unmounted-drive-wipes-follower.md) | lost data | 1 | fixed |
| [unreadable-subfolder-is-deleted](bugs/unreadable-subfolder-is-deleted.md) | lost data | 1 | fixed |
| [backup-from-old-disk-drops-nicknames](bugs/backup-from-old-disk-drops-nicknames.md) | lost data | 2 | fixed |
| [busy-cookie-stops-saving-bookmarks](bugs/busy-cookie-stops-saving-bookmarks.md) | lost data | 2 | fixed |
| [cancel-misses-an-order-that-is-yet-to-be-taken](bugs/cancel-misses-an-order-that-is-yet-to-be-taken.md) | lost data | 2 | fixed |
| [closed-program-takes-upload](bugs/closed-program-takes-upload.md) | lost data | 2 | fixed |
| [confirm-drops-a-disk-never-named](bugs/confirm-drops-a-disk-never-named.md) | lost data | 2 | fixed |
| [connect-loses-second-request](bugs/connect-loses-second-request.md) | lost data | 2 | fixed |
| [connect-shuts-shared-output](bugs/connect-shuts-shared-output.md) | lost data | 2 | fixed |
| [connect-succeeds-after-a-break](bugs/connect-succeeds-after-a-break.md) | lost data | 2 | fixed |
| [deliveries-are-left-without-a-word](bugs/deliveries-are-left-without-a-word.md) | lost data | 2 | fixed |
| [erasure-of-all-takes-later-versions](bugs/erasure-of-all-takes-later-versions.md) | lost data | 2 | fixed |
| [fast-clock-at-upgrade-empties-the-bin](bugs/fast-clock-at-upgrade-empties-the-bin.md) | lost data | 2 | fixed |
| [first-invitation-vanishes](bugs/first-invitation-vanishes.md) | lost data | 2 | fixed |
| [followers-part-over-an-old-disk](bugs/followers-part-over-an-old-disk.md) | lost data | 2 | fixed |
| [full-disk-empties-the-bin](bugs/full-disk-empties-the-bin.md) | lost data | 2 | fixed |
| [late-upload-is-refused-after-success](bugs/late-upload-is-refused-after-success.md) | lost data | 2 | fixed |
| [lone-loss-passes-for-a-change](bugs/lone-loss-passes-for-a-change.md) | lost data | 2 | fixed |
| [loss-unseen-while-follower-is-off](bugs/loss-unseen-while-follower-is-off.md) | lost data | 2 | fixed |
| [new-router-sets-follower-back](bugs/new-router-sets-follower-back.md) | lost data | 2 | fixed |
| [old-disk-forgets-additions](bugs/old-disk-forgets-additions.md) | lost data | 2 | fixed |
| [old-disk-loses-additions](bugs/old-disk-loses-additions.md) | lost data | 2 | fixed |
| [old-disk-loses-invitation](bugs/old-disk-loses-invitation.md) | lost data | 2 | fixed |
| [old-disk-loses-secret-links](bugs/old-disk-loses-secret-links.md) | lost data | 2 | fixed |
| [old-disk-loses-stricter-setting](bugs/old-disk-loses-stricter-setting.md) | lost data | 2 | fixed |
| [old-disk-loses-what-no-friend-has](bugs/old-disk-loses-what-no-friend-has.md) | lost data | 2 | fixed |
| [old-disk-revives-a-cancelled-erasure](bugs/old-disk-revives-a-cancelled-erasure.md) | lost data | 2 | fixed |
| [phrase-brings-back-no-secret-link](bugs/phrase-brings-back-no-secret-link.md) | lost data | 2 | fixed |
| [pool-without-a-disk-empties-follower](bugs/pool-without-a-disk-empties-follower.md) | lost data | 2 | fixed |
| [reader-header-closes-behind-an-upload](bugs/reader-header-closes-behind-an-upload.md) | lost data | 2 | fixed |
| [republishing-ends-set-back](bugs/republishing-ends-set-back.md) | lost data | 2 | fixed |
| [running-original-heeds-its-renewed-copy](bugs/running-original-heeds-its-renewed-copy.md) | lost data | 2 | fixed |
| [second-upgrade-drops-additions](bugs/second-upgrade-drops-additions.md) | lost data | 2 | fixed |
| [tar-is-edited-as-http](bugs/tar-is-edited-as-http.md) | lost data | 2 | fixed |
| [truncated-restore-replaces-whole-file](bugs/truncated-restore-replaces-whole-file.md) | lost data | 2 | fixed |
| [whole-backup-sets-follower-back](bugs/whole-backup-sets-follower-back.md) | lost data | 2 | fixed |
| [accepted-upload-without-100-is-lost](bugs/accepted-upload-without-100-is-lost.md) | lost data | 3 | fixed |
| [busy-file-loses-versions](bugs/busy-file-loses-versions.md) | lost data | 3 | fixed |
| [follower-drops-page-added-to-unfilled-folder](bugs/follower-drops-page-added-to-unfilled-folder.md) | lost data | 3 | fixed |
| [nickname-drops-unfinished-line](bugs/nickname-drops-unfinished-line.md) | lost data | 3 | fixed |
| [old-disk-ends-boxing-of-secret-links](bugs/old-disk-ends-boxing-of-secret-links.md) | lost data | 3 | fixed |
| [old-disk-erases-a-secret-link-that-it-has](bugs/old-disk-erases-a-secret-link-that-it-has.md) | lost data | 3 | fixed |
| [old-disk-loses-a-friend-who-was-added-again](bugs/old-disk-loses-a-friend-who-was-added-again.md) | lost data | 3 | fixed |
| [older-backup-empties-follower](bugs/older-backup-empties-follower.md) | lost data | 3 | fixed |
| [overwritten-file-passes-for-an-edit](bugs/overwritten-file-passes-for-an-edit.md) | lost data | 3 | fixed |
| [remote-program-takes-upload](bugs/remote-program-takes-upload.md) | lost data | 3 | fixed |
| [slow-clock-hastens-an-erasure](bugs/slow-clock-hastens-an-erasure.md) | lost data | 3 | fixed |
| [unreadable-profile-loses-bookmarks](bugs/unreadable-profile-loses-bookmarks.md) | lost data | 3 | fixed |
| [wrong-date-erases-invitations](bugs/wrong-date-erases-invitations.md) | lost data | 3 | fixed |
| [chooser-offers-another-folder](bugs/chooser-offers-another-folder.md) | exposure | 1 | fixed |
| [closed-inbox-is-published](bugs/closed-inbox-is-published.md) | exposure | 1 | fixed |
| [erasure-leaves-the-text-under-a-links-name](bugs/erasure-leaves-the-text-under-a-links-name.md) | exposure | 1 | fixed |
| [firefox-starts-the-mail-program](bugs/firefox-starts-the-mail-program.md) | exposure | 1 | fixed |
| [folded-line-opens-private-page](bugs/folded-line-opens-private-page.md) | exposure | 1 | fixed |
| [follower-republishes-unpublished-copy](bugs/follower-republishes-unpublished-copy.md) | exposure | 1 | fixed |
| [forget-drops-untold-revocation](bugs/forget-drops-untold-revocation.md) | exposure | 1 | fixed |
| [full-disk-blocks-revoking](bugs/full-disk-blocks-revoking.md) | exposure | 1 | fixed |
| [full-follower-serves-unpublished-folder](bugs/full-follower-serves-unpublished-folder.md) | exposure | 1 | fixed |
| [give-up-leaves-unknown-follower](bugs/give-up-leaves-unknown-follower.md) | exposure | 1 | fixed |
| [guest-window-gives-away-the-link](bugs/guest-window-gives-away-the-link.md) | exposure | 1 | fixed |
| [heeded-withdrawal-is-not-applied](bugs/heeded-withdrawal-is-not-applied.md) | exposure | 1 | fixed |
| [hung-share-blocks-withdrawals](bugs/hung-share-blocks-withdrawals.md) | exposure | 1 | fixed |
| [incognito-starts-the-mail-program](bugs/incognito-starts-the-mail-program.md) | exposure | 1 | fixed |
| [interrupted-command-never-takes-effect](bugs/interrupted-command-never-takes-effect.md) | exposure | 1 | fixed |
| [interrupted-withdrawal-never-applies](bugs/interrupted-withdrawal-never-applies.md) | exposure | 1 | fixed |
| [joining-revives-dropped-program](bugs/joining-revives-dropped-program.md) | exposure | 1 | fixed |
| [jpeg-xl-keeps-its-place](bugs/jpeg-xl-keeps-its-place.md) | exposure | 1 | fixed |
| [link-in-query-reaches-the-log](bugs/link-in-query-reaches-the-log.md) | exposure | 1 | fixed |
| [link-leaves-by-the-readers-machine](bugs/link-leaves-by-the-readers-machine.md) | exposure | 1 | fixed |
| [lost-disk-keeps-withdrawn-text-served](bugs/lost-disk-keeps-withdrawn-text-served.md) | exposure | 1 | fixed |
| [lost-socket-hides-running-router](bugs/lost-socket-hides-running-router.md) | exposure | 1 | fixed |
| [new-links-repeat-the-seized-ones](bugs/new-links-repeat-the-seized-ones.md) | exposure | 1 | fixed |
| [old-disk-inherits-withdrawn-file](bugs/old-disk-inherits-withdrawn-file.md) | exposure | 1 | fixed |
| [old-disk-lets-readers-pose](bugs/old-disk-lets-readers-pose.md) | exposure | 1 | fixed |
| [orders-locate-owner-and-reader](bugs/orders-locate-owner-and-reader.md) | exposure | 1 | fixed |
| [packaged-service-serves-replaced-folder](bugs/packaged-service-serves-replaced-folder.md) | exposure | 1 | fixed |
| [page-confirms-unseen-words](bugs/page-confirms-unseen-words.md) | exposure | 1 | fixed |
| [page-guesses-nicknames](bugs/page-guesses-nicknames.md) | exposure | 1 | fixed |
| [page-reads-the-readers-address](bugs/page-reads-the-readers-address.md) | exposure | 1 | fixed |
| [page-starts-the-mail-program](bugs/page-starts-the-mail-program.md) | exposure | 1 | fixed |
| [paper-revives-revoked-link-of-upgraded-block](bugs/paper-revives-revoked-link-of-upgraded-block.md) | exposure | 1 | fixed |
| [pen-name-releases-real-name](bugs/pen-name-releases-real-name.md) | exposure | 1 | fixed |
| [picture-answers-for-another-site](bugs/picture-answers-for-another-site.md) | exposure | 1 | fixed |
| [ping-tells-the-provider](bugs/ping-tells-the-provider.md) | exposure | 1 | fixed |
| [private-page-behind-password](bugs/private-page-behind-password.md) | exposure | 1 | fixed |
| [publish-revives-given-up-block](bugs/publish-revives-given-up-block.md) | exposure | 1 | fixed |
| [reader-forged-after-an-upgrade](bugs/reader-forged-after-an-upgrade.md) | exposure | 1 | fixed |
| [renew-hides-unpublishing-from-follower](bugs/renew-hides-unpublishing-from-follower.md) | exposure | 1 | fixed |
| [request-passes-unread](bugs/request-passes-unread.md) | exposure | 1 | fixed |
| [restore-announces-with-no-legs](bugs/restore-announces-with-no-legs.md) | exposure | 1 | fixed |
| [restore-revives-dropped-port](bugs/restore-revives-dropped-port.md) | exposure | 1 | fixed |
| [resume-publishes-machines-ssh](bugs/resume-publishes-machines-ssh.md) | exposure | 1 | fixed |
| [reused-copy-gives-away-another-history](bugs/reused-copy-gives-away-another-history.md) | exposure | 1 | fixed |
| [revoked-link-works-again](bugs/revoked-link-works-again.md) | exposure | 1 | fixed |
| [revoked-reader-served-while-catching-up](bugs/revoked-reader-served-while-catching-up.md) | exposure | 1 | fixed |
| [second-undated-unlisting-takes-a-site-back](bugs/second-undated-unlisting-takes-a-site-back.md) | exposure | 1 | fixed |
| [seizure-skips-reclaimed-block](bugs/seizure-skips-reclaimed-block.md) | exposure | 1 | fixed |
| [set-proxy-publishes-the-proxy](bugs/set-proxy-publishes-the-proxy.md) | exposure | 1 | fixed |
| [short-names-open-hidden-files](bugs/short-names-open-hidden-files.md) | exposure | 1 | fixed |
| [ssh-outside-the-mesh-is-published](bugs/ssh-outside-the-mesh-is-published.md) | exposure | 1 | fixed |
| [ssh-recipe-offers-usual-key](bugs/ssh-recipe-offers-usual-key.md) | exposure | 1 | fixed |
| [stalled-disk-keeps-revoked-reader](bugs/stalled-disk-keeps-revoked-reader.md) | exposure | 1 | fixed |
| [status-page-of-another-host-name](bugs/status-page-of-another-host-name.md) | exposure | 1 | fixed |
| [superseded-router-confirms-revocation](bugs/superseded-router-confirms-revocation.md) | exposure | 1 | fixed |
| [takeover-publishes-followers-own-files](bugs/takeover-publishes-followers-own-files.md) | exposure | 1 | fixed |
| [tiny-mesh-trusts-an-unconfirmed-friend](bugs/tiny-mesh-trusts-an-unconfirmed-friend.md) | exposure | 1 | fixed |
| [undated-unlisting-loses-to-an-earlier-rekey](bugs/undated-unlisting-loses-to-an-earlier-rekey.md) | exposure | 1 | fixed |
| [undo-on-old-disk-serves-held-back-file](bugs/undo-on-old-disk-serves-held-back-file.md) | exposure | 1 | fixed |
| [unlisting-before-catch-up-takes-a-site-back](bugs/unlisting-before-catch-up-takes-a-site-back.md) | exposure | 1 | fixed |
| [unlisting-on-old-disk-readmits-retired-holder](bugs/unlisting-on-old-disk-readmits-retired-holder.md) | exposure | 1 | fixed |
| [unreadable-copy-of-router-is-served](bugs/unreadable-copy-of-router-is-served.md) | exposure | 1 | fixed |
| [visitors-come-from-loopback](bugs/visitors-come-from-loopback.md) | exposure | 1 | fixed |
| [withdrawal-is-unstored-without-a-word](bugs/withdrawal-is-unstored-without-a-word.md) | exposure | 1 | fixed |
| [withdrawn-file-still-served](bugs/withdrawn-file-still-served.md) | exposure | 1 | fixed |
| [wrapped-phpinfo-is-published](bugs/wrapped-phpinfo-is-published.md) | exposure | 1 | fixed |
| [alias-marks-a-private-window](bugs/alias-marks-a-private-window.md) | exposure | 2 | fixed |
| [archive-hides-a-photo](bugs/archive-hides-a-photo.md) | exposure | 2 | fixed |
| [busy-tls-server-is-let-through](bugs/busy-tls-server-is-let-through.md) | exposure | 2 | fixed |
| [cancel-hits-another-folders-erasure](bugs/cancel-hits-another-folders-erasure.md) | exposure | 2 | fixed |
| [cancelled-file-is-delivered](bugs/cancelled-file-is-delivered.md) | exposure | 2 | fixed |
| [caught-up-without-notices](bugs/caught-up-without-notices.md) | exposure | 2 | fixed |
| [comment-authors-served](bugs/comment-authors-served.md) | exposure | 2 | fixed |
| [crashed-tab-leaves-the-link](bugs/crashed-tab-leaves-the-link.md) | exposure | 2 | fixed |
| [day-keys-lapse](bugs/day-keys-lapse.md) | exposure | 2 | fixed |
| [dead-blocks-show-a-second-entry](bugs/dead-blocks-show-a-second-entry.md) | exposure | 2 | fixed |
| [disk-from-before-renew-misses-withdrawals](bugs/disk-from-before-renew-misses-withdrawals.md) | exposure | 2 | fixed |
| [door-key-opens-recorded-legs](bugs/door-key-opens-recorded-legs.md) | exposure | 2 | fixed |
| [emptied-hiding-state-draws-new-guards](bugs/emptied-hiding-state-draws-new-guards.md) | exposure | 2 | fixed |
| [emptied-settings-lift-the-caps](bugs/emptied-settings-lift-the-caps.md) | exposure | 2 | fixed |
| [encoded-nickname-reaches-the-site](bugs/encoded-nickname-reaches-the-site.md) | exposure | 2 | fixed |
| [erasure-misses-a-folders-former-copy](bugs/erasure-misses-a-folders-former-copy.md) | exposure | 2 | fixed |
| [erasure-misses-an-edit-before-a-move](bugs/erasure-misses-an-edit-before-a-move.md) | exposure | 2 | fixed |
| [erasure-misses-an-heirs-other-bin](bugs/erasure-misses-an-heirs-other-bin.md) | exposure | 2 | fixed |
| [erasure-reaches-one-port-of-a-folder](bugs/erasure-reaches-one-port-of-a-folder.md) | exposure | 2 | fixed |
| [fast-clock-hides-from-an-erasure](bugs/fast-clock-hides-from-an-erasure.md) | exposure | 2 | fixed |
| [firefox-download-leaves-the-link](bugs/firefox-download-leaves-the-link.md) | exposure | 2 | fixed |
| [first-beacon-shows-a-wrong-date](bugs/first-beacon-shows-a-wrong-date.md) | exposure | 2 | fixed |
| [first-follower-learns-deleted-names](bugs/first-follower-learns-deleted-names.md) | exposure | 2 | fixed |
| [flood-moves-guard](bugs/flood-moves-guard.md) | exposure | 2 | fixed |
| [floors-show-a-followers-absences](bugs/floors-show-a-followers-absences.md) | exposure | 2 | open |
| [follower-lists-hidden-names](bugs/follower-lists-hidden-names.md) | exposure | 2 | fixed |
| [former-bin-outlasts-erasures](bugs/former-bin-outlasts-erasures.md) | exposure | 2 | fixed |
| [forward-on-a-published-port](bugs/forward-on-a-published-port.md) | exposure | 2 | fixed |
| [full-disk-erasure-leaves-the-text](bugs/full-disk-erasure-leaves-the-text.md) | exposure | 2 | fixed |
| [git-pull-tells-the-provider](bugs/git-pull-tells-the-provider.md) | exposure | 2 | fixed |
| [guard-sends-pages-back-through-owner](bugs/guard-sends-pages-back-through-owner.md) | exposure | 2 | open |
| [h2c-upgrade-takes-other-sites-requests](bugs/h2c-upgrade-takes-other-sites-requests.md) | exposure | 2 | fixed |
| [half-written-file-served](bugs/half-written-file-served.md) | exposure | 2 | fixed |
| [heal-changes-first-hops](bugs/heal-changes-first-hops.md) | exposure | 2 | fixed |
| [hellos-outlive-their-day](bugs/hellos-outlive-their-day.md) | exposure | 2 | fixed |
| [http2-logs-the-link](bugs/http2-logs-the-link.md) | exposure | 2 | fixed |
| [hung-subfolder-blocks-allow-undo](bugs/hung-subfolder-blocks-allow-undo.md) | exposure | 2 | fixed |
| [inner-gate-vanishes](bugs/inner-gate-vanishes.md) | exposure | 2 | fixed |
| [killed-undo-gives-no-notice](bugs/killed-undo-gives-no-notice.md) | exposure | 2 | fixed |
| [link-reaches-a-name-server](bugs/link-reaches-a-name-server.md) | exposure | 2 | fixed |
| [link-shows-as-a-command-starts](bugs/link-shows-as-a-command-starts.md) | exposure | 2 | limit |
| [log-names-edition](bugs/log-names-edition.md) | exposure | 2 | fixed |
| [moved-copy-drops-an-erasure](bugs/moved-copy-drops-an-erasure.md) | exposure | 2 | fixed |
| [no-list-on-old-disk-misses-follower](bugs/no-list-on-old-disk-misses-follower.md) | exposure | 2 | fixed |
| [old-disk-after-give-up](bugs/old-disk-after-give-up.md) | exposure | 2 | fixed |
| [old-disk-meets-removed-friend](bugs/old-disk-meets-removed-friend.md) | exposure | 2 | limit |
| [old-disk-republishes-held-back-file](bugs/old-disk-republishes-held-back-file.md) | exposure | 2 | fixed |
| [old-disk-sends-cancelled-file](bugs/old-disk-sends-cancelled-file.md) | exposure | 2 | fixed |
| [old-disk-undoes-withdrawal-of-returned-grant](bugs/old-disk-undoes-withdrawal-of-returned-grant.md) | exposure | 2 | fixed |
| [one-leg-leaves-by-forbidden-friend](bugs/one-leg-leaves-by-forbidden-friend.md) | exposure | 2 | fixed |
| [other-holders-gate-moves-a-guard](bugs/other-holders-gate-moves-a-guard.md) | exposure | 2 | fixed |
| [overflowing-line-counts-as-lossy](bugs/overflowing-line-counts-as-lossy.md) | exposure | 2 | fixed |
| [own-new-site-is-too-fast](bugs/own-new-site-is-too-fast.md) | exposure | 2 | fixed |
| [page-saves-files-unasked](bugs/page-saves-files-unasked.md) | exposure | 2 | fixed |
| [pages-move-a-slow-entry-or-guard](bugs/pages-move-a-slow-entry-or-guard.md) | exposure | 2 | fixed |
| [pdf-attachment-is-not-read](bugs/pdf-attachment-is-not-read.md) | exposure | 2 | fixed |
| [pen-name-covers-a-second-name](bugs/pen-name-covers-a-second-name.md) | exposure | 2 | fixed |
| [policy-report-carries-the-link](bugs/policy-report-carries-the-link.md) | exposure | 2 | fixed |
| [private-page-served-for-a-minute](bugs/private-page-served-for-a-minute.md) | exposure | 2 | fixed |
| [private-page-under-tls](bugs/private-page-under-tls.md) | exposure | 2 | fixed |
| [publish-does-not-wait-for-withdrawal](bugs/publish-does-not-wait-for-withdrawal.md) | exposure | 2 | fixed |
| [reader-floods-past-the-guards-window](bugs/reader-floods-past-the-guards-window.md) | exposure | 2 | fixed |
| [reader-header-guesses-at-uploads](bugs/reader-header-guesses-at-uploads.md) | exposure | 2 | fixed |
| [readers-see-a-holder-go-off](bugs/readers-see-a-holder-go-off.md) | exposure | 2 | open |
| [receipt-times-a-followers-step](bugs/receipt-times-a-followers-step.md) | exposure | 2 | fixed |
| [receipt-times-a-scripts-next-command](bugs/receipt-times-a-scripts-next-command.md) | exposure | 2 | fixed |
| [recovered-site-relists-revoked-reader](bugs/recovered-site-relists-revoked-reader.md) | exposure | 2 | fixed |
| [refused-own-visit-leaves-home](bugs/refused-own-visit-leaves-home.md) | exposure | 2 | fixed |
| [refused-upload-shows-link](bugs/refused-upload-shows-link.md) | exposure | 2 | fixed |
| [rekey-on-restored-router-revives-dropped-port](bugs/rekey-on-restored-router-revives-dropped-port.md) | exposure | 2 | fixed |
| [rekeys-link-their-blocks](bugs/rekeys-link-their-blocks.md) | exposure | 2 | open |
| [release-button-lets-out-a-later-edit](bugs/release-button-lets-out-a-later-edit.md) | exposure | 2 | fixed |
| [release-reaches-further-than-shown](bugs/release-reaches-further-than-shown.md) | exposure | 2 | fixed |
| [removed-friend-reads-on-unmentioned](bugs/removed-friend-reads-on-unmentioned.md) | exposure | 2 | fixed |
| [removed-nickname-is-told](bugs/removed-nickname-is-told.md) | exposure | 2 | fixed |
| [republishing-spares-an-erased-text](bugs/republishing-spares-an-erased-text.md) | exposure | 2 | fixed |
| [reserve-runs-out-on-ext4](bugs/reserve-runs-out-on-ext4.md) | exposure | 2 | fixed |
| [restored-router-passes-for-the-only-one](bugs/restored-router-passes-for-the-only-one.md) | exposure | 2 | fixed |
| [retirement-cancels-an-erasure](bugs/retirement-cancels-an-erasure.md) | exposure | 2 | fixed |
| [returning-follower-lists-hidden-names](bugs/returning-follower-lists-hidden-names.md) | exposure | 2 | fixed |
| [revoked-download-trickles-on](bugs/revoked-download-trickles-on.md) | exposure | 2 | fixed |
| [search-domain-tells-the-provider](bugs/search-domain-tells-the-provider.md) | exposure | 2 | fixed |
| [second-router-takes-form-beside-first](bugs/second-router-takes-form-beside-first.md) | exposure | 2 | fixed |
| [seizure-reads-a-query](bugs/seizure-reads-a-query.md) | exposure | 2 | fixed |
| [seizure-reads-link-and-path](bugs/seizure-reads-link-and-path.md) | exposure | 2 | fixed |
| [seizure-recipe-lists-unlisted-files](bugs/seizure-recipe-lists-unlisted-files.md) | exposure | 2 | fixed |
| [seizure-recipe-readmits-revoked-reader](bugs/seizure-recipe-readmits-revoked-reader.md) | exposure | 2 | fixed |
| [shelves-show-what-others-read](bugs/shelves-show-what-others-read.md) | exposure | 2 | fixed |
| [short-routes-locate-a-reader](bugs/short-routes-locate-a-reader.md) | exposure | 2 | fixed |
| [short-routes-locate-an-owner](bugs/short-routes-locate-an-owner.md) | exposure | 2 | fixed |
| [slow-start-erases-day-keys](bugs/slow-start-erases-day-keys.md) | exposure | 2 | fixed |
| [spare-link-outlives-revocation](bugs/spare-link-outlives-revocation.md) | exposure | 2 | fixed |
| [swallowed-controls-move-an-entry](bugs/swallowed-controls-move-an-entry.md) | exposure | 2 | fixed |
| [tags-that-are-not-read](bugs/tags-that-are-not-read.md) | exposure | 2 | fixed |
| [taken-over-bin-never-expires](bugs/taken-over-bin-never-expires.md) | exposure | 2 | fixed |
| [takeover-serves-withdrawn-file](bugs/takeover-serves-withdrawn-file.md) | exposure | 2 | fixed |
| [takeover-strands-the-bin](bugs/takeover-strands-the-bin.md) | exposure | 2 | fixed |
| [tun-lends-link-to-bound-socket](bugs/tun-lends-link-to-bound-socket.md) | exposure | 2 | fixed |
| [tun-restart-tells-nickname](bugs/tun-restart-tells-nickname.md) | exposure | 2 | fixed |
| [undo-misses-files-out-of-reach](bugs/undo-misses-files-out-of-reach.md) | exposure | 2 | fixed |
| [undo-on-old-disk-never-reaches-follower](bugs/undo-on-old-disk-never-reaches-follower.md) | exposure | 2 | fixed |
| [unlisted-leaves-other-holder-public](bugs/unlisted-leaves-other-holder-public.md) | exposure | 2 | fixed |
| [unlisting-cancels-an-erasure](bugs/unlisting-cancels-an-erasure.md) | exposure | 2 | fixed |
| [unpublished-site-cannot-be-erased](bugs/unpublished-site-cannot-be-erased.md) | exposure | 2 | fixed |
| [unset-clock-hides-withdrawal-from-renewed-disk](bugs/unset-clock-hides-withdrawal-from-renewed-disk.md) | exposure | 2 | fixed |
| [untold-revocation-passes-for-done](bugs/untold-revocation-passes-for-done.md) | exposure | 2 | fixed |
| [upgrade-brings-back-erased-name](bugs/upgrade-brings-back-erased-name.md) | exposure | 2 | fixed |
| [vpn-gateway-is-asked](bugs/vpn-gateway-is-asked.md) | exposure | 2 | fixed |
| [wrong-clock-hides-withdrawal-from-renewed-disk](bugs/wrong-clock-hides-withdrawal-from-renewed-disk.md) | exposure | 2 | fixed |
| [wrong-date-keeps-links-readable](bugs/wrong-date-keeps-links-readable.md) | exposure | 2 | fixed |
| [allow-on-old-disk-frees-unnamed-file](bugs/allow-on-old-disk-frees-unnamed-file.md) | exposure | 3 | fixed |
| [answer-without-length-has-odd-size](bugs/answer-without-length-has-odd-size.md) | exposure | 3 | fixed |
| [arbiters-name-a-restarted-follower](bugs/arbiters-name-a-restarted-follower.md) | exposure | 3 | fixed |
| [bin-is-never-emptied-after-unpublish](bugs/bin-is-never-emptied-after-unpublish.md) | exposure | 3 | fixed |
| [closed-inbox-is-retried-at-full-pace](bugs/closed-inbox-is-retried-at-full-pace.md) | exposure | 3 | fixed |
| [confirm-takes-another-newcomer](bugs/confirm-takes-another-newcomer.md) | exposure | 3 | fixed |
| [disk-from-0.2-serves-later-held-back-file](bugs/disk-from-0.2-serves-later-held-back-file.md) | exposure | 3 | fixed |
| [doors-reply-is-a-byte-shorter](bugs/doors-reply-is-a-byte-shorter.md) | exposure | 3 | fixed |
| [embedded-request-begins-a-visit](bugs/embedded-request-begins-a-visit.md) | exposure | 3 | fixed |
| [environment-lifts-the-visitors-check](bugs/environment-lifts-the-visitors-check.md) | exposure | 3 | fixed |
| [erasure-passes-over-the-folders-own-bin](bugs/erasure-passes-over-the-folders-own-bin.md) | exposure | 3 | fixed |
| [filler-misses-some-answers](bugs/filler-misses-some-answers.md) | exposure | 3 | fixed |
| [filler-misses-trailers-and-hints](bugs/filler-misses-trailers-and-hints.md) | exposure | 3 | fixed |
| [film-place-by-exiftool](bugs/film-place-by-exiftool.md) | exposure | 3 | fixed |
| [first-answer-shows-a-slow-processor](bugs/first-answer-shows-a-slow-processor.md) | exposure | 3 | open |
| [first-own-site-stores-its-key](bugs/first-own-site-stores-its-key.md) | exposure | 3 | fixed |
| [follower-fills-mount-point](bugs/follower-fills-mount-point.md) | exposure | 3 | fixed |
| [followers-visits-name-a-holder](bugs/followers-visits-name-a-holder.md) | exposure | 3 | open |
| [friend-can-test-a-clocks-error](bugs/friend-can-test-a-clocks-error.md) | exposure | 3 | open |
| [friend-knows-a-page-by-its-size](bugs/friend-knows-a-page-by-its-size.md) | exposure | 3 | open |
| [full-inbox-shows-which-router-answers](bugs/full-inbox-shows-which-router-answers.md) | exposure | 3 | open |
| [hostile-friend-and-seizure-show-addresses](bugs/hostile-friend-and-seizure-show-addresses.md) | exposure | 3 | open |
| [hostile-leg-tricks](bugs/hostile-leg-tricks.md) | exposure | 3 | fixed |
| [https-site-hears-links](bugs/https-site-hears-links.md) | exposure | 3 | fixed |
| [inbox-shows-which-router-answers](bugs/inbox-shows-which-router-answers.md) | exposure | 3 | fixed |
| [island-shows-its-owners](bugs/island-shows-its-owners.md) | exposure | 3 | limit |
| [keys-go-into-paused-folder](bugs/keys-go-into-paused-folder.md) | exposure | 3 | fixed |
| [lan-address-publishes-the-routers-ports](bugs/lan-address-publishes-the-routers-ports.md) | exposure | 3 | fixed |
| [link-in-a-body-reaches-the-program](bugs/link-in-a-body-reaches-the-program.md) | exposure | 3 | fixed |
| [link-in-an-address-stays-in-arguments](bugs/link-in-an-address-stays-in-arguments.md) | exposure | 3 | fixed |
| [link-without-suffix-stays-in-arguments](bugs/link-without-suffix-stays-in-arguments.md) | exposure | 3 | fixed |
| [log-names-second-router](bugs/log-names-second-router.md) | exposure | 3 | fixed |
| [minted-doors-see-more](bugs/minted-doors-see-more.md) | exposure | 3 | open |
| [names-that-no-pattern-finds](bugs/names-that-no-pattern-finds.md) | exposure | 3 | limit |
| [no-legs-ignores-first-hop-friends](bugs/no-legs-ignores-first-hop-friends.md) | exposure | 3 | fixed |
| [old-disk-forgets-an-erasure](bugs/old-disk-forgets-an-erasure.md) | exposure | 3 | fixed |
| [old-disk-keeps-slot-keys-again](bugs/old-disk-keeps-slot-keys-again.md) | exposure | 3 | open |
| [old-disk-opens-the-inner-gate](bugs/old-disk-opens-the-inner-gate.md) | exposure | 3 | fixed |
| [old-disk-port-outlives-unserve](bugs/old-disk-port-outlives-unserve.md) | exposure | 3 | fixed |
| [old-invitation-reads-pages](bugs/old-invitation-reads-pages.md) | exposure | 3 | fixed |
| [old-key-lists-show-which-link](bugs/old-key-lists-show-which-link.md) | exposure | 3 | open |
| [old-link-reaches-a-name-server](bugs/old-link-reaches-a-name-server.md) | exposure | 3 | limit |
| [other-users-ping-an-unlisted-site](bugs/other-users-ping-an-unlisted-site.md) | exposure | 3 | fixed |
| [overwhelmed-guard-is-left](bugs/overwhelmed-guard-is-left.md) | exposure | 3 | open |
| [partly-shelved-answer-shows-its-size](bugs/partly-shelved-answer-shows-its-size.md) | exposure | 3 | fixed |
| [patient-observers-name-an-owner](bugs/patient-observers-name-an-owner.md) | exposure | 3 | open |
| [programs-look-visitors-up](bugs/programs-look-visitors-up.md) | exposure | 3 | fixed |
| [publish-gives-away-a-followed-site](bugs/publish-gives-away-a-followed-site.md) | exposure | 3 | fixed |
| [record-keeps-erased-names](bugs/record-keeps-erased-names.md) | exposure | 3 | fixed |
| [repeated-erasure-misses-some-versions](bugs/repeated-erasure-misses-some-versions.md) | exposure | 3 | open |
| [replayed-hello-draws-an-answer](bugs/replayed-hello-draws-an-answer.md) | exposure | 3 | fixed |
| [reserve-misses-linked-state](bugs/reserve-misses-linked-state.md) | exposure | 3 | fixed |
| [restore-publishes-inside-the-routers-directory](bugs/restore-publishes-inside-the-routers-directory.md) | exposure | 3 | fixed |
| [resume-gives-away-a-followed-site](bugs/resume-gives-away-a-followed-site.md) | exposure | 3 | fixed |
| [retired-follower-erases-nothing](bugs/retired-follower-erases-nothing.md) | exposure | 3 | fixed |
| [revoked-reader-can-look-for-the-owner](bugs/revoked-reader-can-look-for-the-owner.md) | exposure | 3 | fixed |
| [revoked-reader-fetches-known-pieces](bugs/revoked-reader-fetches-known-pieces.md) | exposure | 3 | fixed |
| [revoked-reader-learns-of-changes](bugs/revoked-reader-learns-of-changes.md) | exposure | 3 | open |
| [roots-router-leaves-visitors-nameless](bugs/roots-router-leaves-visitors-nameless.md) | exposure | 3 | open |
| [second-heir-repeats-new-links](bugs/second-heir-repeats-new-links.md) | exposure | 3 | fixed |
| [sites-of-one-owner-are-linked](bugs/sites-of-one-owner-are-linked.md) | exposure | 3 | open |
| [sites-recognise-a-reader](bugs/sites-recognise-a-reader.md) | exposure | 3 | open |
| [slow-gateway-keeps-the-port](bugs/slow-gateway-keeps-the-port.md) | exposure | 3 | fixed |
| [snapshot-revives-a-first-invitation](bugs/snapshot-revives-a-first-invitation.md) | exposure | 3 | fixed |
| [snapshot-revives-an-unseen-invitation](bugs/snapshot-revives-an-unseen-invitation.md) | exposure | 3 | fixed |
| [stopped-erasure-keeps-its-text-unsealed](bugs/stopped-erasure-keeps-its-text-unsealed.md) | exposure | 3 | fixed |
| [strangers-hear-of-a-move](bugs/strangers-hear-of-a-move.md) | exposure | 3 | open |
| [trips-show-which-routers-keep-keys](bugs/trips-show-which-routers-keep-keys.md) | exposure | 3 | open |
| [tun-nickname-spells-out-the-link](bugs/tun-nickname-spells-out-the-link.md) | exposure | 3 | fixed |
| [two-blind-unlistings-take-a-site-back](bugs/two-blind-unlistings-take-a-site-back.md) | exposure | 3 | fixed |
| [undated-hello-draws-an-answer](bugs/undated-hello-draws-an-answer.md) | exposure | 3 | limit |
| [unpublished-erasure-waits-for-an-hour-up](bugs/unpublished-erasure-waits-for-an-hour-up.md) | exposure | 3 | fixed |
| [upgraded-restored-router-revives-dropped-port](bugs/upgraded-restored-router-revives-dropped-port.md) | exposure | 3 | fixed |
| [usage-error-repeats-link](bugs/usage-error-repeats-link.md) | exposure | 3 | fixed |
| [visitors-name-an-owner](bugs/visitors-name-an-owner.md) | exposure | 3 | open |
| [visits-are-linked](bugs/visits-are-linked.md) | exposure | 3 | fixed |
| [webdav-tells-nickname](bugs/webdav-tells-nickname.md) | exposure | 3 | fixed |
| [whole-address-tells-nickname](bugs/whole-address-tells-nickname.md) | exposure | 3 | fixed |
| [withdrawn-invitation-sees-the-site-up](bugs/withdrawn-invitation-sees-the-site-up.md) | exposure | 3 | fixed |
| [added-close-hides-cut-download](bugs/added-close-hides-cut-download.md) | wrong answer | 1 | fixed |
| [after-handshake-get-reaches-both](bugs/after-handshake-get-reaches-both.md) | wrong answer | 1 | fixed |
| [answers-while-alone](bugs/answers-while-alone.md) | wrong answer | 1 | fixed |
| [backup-overstates-restored-phrase](bugs/backup-overstates-restored-phrase.md) | wrong answer | 1 | fixed |
| [crash-after-join-forgets-a-lapse](bugs/crash-after-join-forgets-a-lapse.md) | wrong answer | 1 | fixed |
| [cut-off-follower-serves-replaced-file](bugs/cut-off-follower-serves-replaced-file.md) | wrong answer | 1 | fixed |
| [deleted-page-stays-while-its-inode-is-hashed](bugs/deleted-page-stays-while-its-inode-is-hashed.md) | wrong answer | 1 | fixed |
| [deleted-text-returns-when-name-is-reused](bugs/deleted-text-returns-when-name-is-reused.md) | wrong answer | 1 | fixed |
| [erasure-misses-a-doubted-deletion](bugs/erasure-misses-a-doubted-deletion.md) | wrong answer | 1 | fixed |
| [erasure-misses-a-folders-other-port](bugs/erasure-misses-a-folders-other-port.md) | wrong answer | 1 | fixed |
| [failed-relay-closes-cleanly](bugs/failed-relay-closes-cleanly.md) | wrong answer | 1 | fixed |
| [false-messages](bugs/false-messages.md) | wrong answer | 1 | fixed |
| [feeds-hide-new-posts](bugs/feeds-hide-new-posts.md) | wrong answer | 1 | fixed |
| [firefox-saves-the-error-as-the-file](bugs/firefox-saves-the-error-as-the-file.md) | wrong answer | 1 | fixed |
| [follower-alone-serves-old-files](bugs/follower-alone-serves-old-files.md) | wrong answer | 1 | limit |
| [follower-denies-a-file-that-it-lost](bugs/follower-denies-a-file-that-it-lost.md) | wrong answer | 1 | fixed |
| [follower-lacks-pages-behind-two-links](bugs/follower-lacks-pages-behind-two-links.md) | wrong answer | 1 | fixed |
| [follower-never-repairs-damage](bugs/follower-never-repairs-damage.md) | wrong answer | 1 | fixed |
| [follower-serves-another-address](bugs/follower-serves-another-address.md) | wrong answer | 1 | fixed |
| [follower-without-record-serves-empty-site](bugs/follower-without-record-serves-empty-site.md) | wrong answer | 1 | fixed |
| [forwarded-delivery-passes-for-received](bugs/forwarded-delivery-passes-for-received.md) | wrong answer | 1 | fixed |
| [full-disk-passes-for-old-disk](bugs/full-disk-passes-for-old-disk.md) | wrong answer | 1 | fixed |
| [full-follower-forgets-the-floor](bugs/full-follower-forgets-the-floor.md) | wrong answer | 1 | fixed |
| [full-follower-stays-stale](bugs/full-follower-stays-stale.md) | wrong answer | 1 | fixed |
| [get-arrives-twice-by-its-name](bugs/get-arrives-twice-by-its-name.md) | wrong answer | 1 | fixed |
| [get-reaches-one-holder-twice](bugs/get-reaches-one-holder-twice.md) | wrong answer | 1 | fixed |
| [hung-disk-splits-holders](bugs/hung-disk-splits-holders.md) | wrong answer | 1 | fixed |
| [hung-follower-keeps-standing-in](bugs/hung-follower-keeps-standing-in.md) | wrong answer | 1 | fixed |
| [idle-copy-restores-a-replaced-file](bugs/idle-copy-restores-a-replaced-file.md) | wrong answer | 1 | fixed |
| [in-step-said-too-early](bugs/in-step-said-too-early.md) | wrong answer | 1 | fixed |
| [japanese-feed-is-called-damaged](bugs/japanese-feed-is-called-damaged.md) | wrong answer | 1 | fixed |
| [join-before-publish-swaps-histories](bugs/join-before-publish-swaps-histories.md) | wrong answer | 1 | fixed |
| [killed-follower-restores-without-a-file](bugs/killed-follower-restores-without-a-file.md) | wrong answer | 1 | fixed |
| [lagging-follower-lifts-another-over-the-floor](bugs/lagging-follower-lifts-another-over-the-floor.md) | wrong answer | 1 | fixed |
| [latin-feed-brings-no-news](bugs/latin-feed-brings-no-news.md) | wrong answer | 1 | fixed |
| [lone-follower-ignores-newer-one](bugs/lone-follower-ignores-newer-one.md) | wrong answer | 1 | fixed |
| [lone-follower-resets](bugs/lone-follower-resets.md) | wrong answer | 1 | fixed |
| [long-sleep-repeats-a-get](bugs/long-sleep-repeats-a-get.md) | wrong answer | 1 | fixed |
| [lost-disk-repeats-a-stale-list](bugs/lost-disk-repeats-a-stale-list.md) | wrong answer | 1 | fixed |
| [mark-as-read-hides-unseen-news](bugs/mark-as-read-hides-unseen-news.md) | wrong answer | 1 | fixed |
| [mesh-close-resets-a-paused-reader](bugs/mesh-close-resets-a-paused-reader.md) | wrong answer | 1 | fixed |
| [mesh-udp-ends-when-idle](bugs/mesh-udp-ends-when-idle.md) | wrong answer | 1 | fixed |
| [mirror-back-before-meeting](bugs/mirror-back-before-meeting.md) | wrong answer | 1 | fixed |
| [mirror-complete-behind-symlink](bugs/mirror-complete-behind-symlink.md) | wrong answer | 1 | fixed |
| [mirror-is-up-to-date-on-a-followers-word](bugs/mirror-is-up-to-date-on-a-followers-word.md) | wrong answer | 1 | fixed |
| [mirror-lends-a-false-history](bugs/mirror-lends-a-false-history.md) | wrong answer | 1 | fixed |
| [moved-copy-disowns-its-history](bugs/moved-copy-disowns-its-history.md) | wrong answer | 1 | fixed |
| [moved-inbox-gets-files-twice](bugs/moved-inbox-gets-files-twice.md) | wrong answer | 1 | fixed |
| [new-follower-confirms-an-old-disk](bugs/new-follower-confirms-an-old-disk.md) | wrong answer | 1 | fixed |
| [new-port-inherits-a-history](bugs/new-port-inherits-a-history.md) | wrong answer | 1 | fixed |
| [nickname-loses-its-address](bugs/nickname-loses-its-address.md) | wrong answer | 1 | fixed |
| [old-disk-freezes-mirrors](bugs/old-disk-freezes-mirrors.md) | wrong answer | 1 | fixed |
| [old-disk-from-before-invitation-serves-old-files](bugs/old-disk-from-before-invitation-serves-old-files.md) | wrong answer | 1 | fixed |
| [old-first-holder-serves-after-20s](bugs/old-first-holder-serves-after-20s.md) | wrong answer | 1 | fixed |
| [old-follower-misses-changing-page](bugs/old-follower-misses-changing-page.md) | wrong answer | 1 | fixed |
| [old-listener-takes-other-visitors](bugs/old-listener-takes-other-visitors.md) | wrong answer | 1 | fixed |
| [open-connection-stays-stale](bugs/open-connection-stays-stale.md) | wrong answer | 1 | fixed |
| [parked-stand-in-truncates-download](bugs/parked-stand-in-truncates-download.md) | wrong answer | 1 | fixed |
| [pipelined-post-runs-behind-a-close](bugs/pipelined-post-runs-behind-a-close.md) | wrong answer | 1 | fixed |
| [proxy-drops-header-and-post-repeats](bugs/proxy-drops-header-and-post-repeats.md) | wrong answer | 1 | fixed |
| [publish-side-by-side-shares-a-link](bugs/publish-side-by-side-shares-a-link.md) | wrong answer | 1 | fixed |
| [raw-stream-is-edited](bugs/raw-stream-is-edited.md) | wrong answer | 1 | fixed |
| [reader-header-cancels-on-half-close](bugs/reader-header-cancels-on-half-close.md) | wrong answer | 1 | fixed |
| [reader-header-repeats-post](bugs/reader-header-repeats-post.md) | wrong answer | 1 | fixed |
| [rebuild-while-off-keeps-old-site](bugs/rebuild-while-off-keeps-old-site.md) | wrong answer | 1 | fixed |
| [recover-prints-revoked-main-link](bugs/recover-prints-revoked-main-link.md) | wrong answer | 1 | fixed |
| [recovered-inbox-gets-old-files-as-new](bugs/recovered-inbox-gets-old-files-as-new.md) | wrong answer | 1 | fixed |
| [recovery-kills-public-link](bugs/recovery-kills-public-link.md) | wrong answer | 1 | fixed |
| [recovery-swaps-two-folders-histories](bugs/recovery-swaps-two-folders-histories.md) | wrong answer | 1 | fixed |
| [refusal-of-upload-is-lost](bugs/refusal-of-upload-is-lost.md) | wrong answer | 1 | fixed |
| [rejoining-misdates-deletions](bugs/rejoining-misdates-deletions.md) | wrong answer | 1 | fixed |
| [rekey-makes-everything-new](bugs/rekey-makes-everything-new.md) | wrong answer | 1 | fixed |
| [replaced-router-confirms-main-revocation](bugs/replaced-router-confirms-main-revocation.md) | wrong answer | 1 | fixed |
| [request-served-while-alone](bugs/request-served-while-alone.md) | wrong answer | 1 | fixed |
| [restart-doubts-edits-of-a-lone-site](bugs/restart-doubts-edits-of-a-lone-site.md) | wrong answer | 1 | fixed |
| [restore-forgets-a-takeover](bugs/restore-forgets-a-takeover.md) | wrong answer | 1 | fixed |
| [restore-forgets-what-a-diskless-follower-missed](bugs/restore-forgets-what-a-diskless-follower-missed.md) | wrong answer | 1 | fixed |
| [restore-in-place-passes-for-edits](bugs/restore-in-place-passes-for-edits.md) | wrong answer | 1 | fixed |
| [restore-misses-a-version-across-a-restart](bugs/restore-misses-a-version-across-a-restart.md) | wrong answer | 1 | fixed |
| [restore-misses-edits-after-a-rekey](bugs/restore-misses-edits-after-a-rekey.md) | wrong answer | 1 | fixed |
| [restore-on-second-router-misses-the-time](bugs/restore-on-second-router-misses-the-time.md) | wrong answer | 1 | fixed |
| [restore-only-overwrites-another-folder](bugs/restore-only-overwrites-another-folder.md) | wrong answer | 1 | fixed |
| [restore-passes-for-a-move](bugs/restore-passes-for-a-move.md) | wrong answer | 1 | fixed |
| [restore-passes-over-undone-changes](bugs/restore-passes-over-undone-changes.md) | wrong answer | 1 | fixed |
| [restore-succeeds-without-files](bugs/restore-succeeds-without-files.md) | wrong answer | 1 | fixed |
| [restore-trusts-a-lost-laptops-gap](bugs/restore-trusts-a-lost-laptops-gap.md) | wrong answer | 1 | fixed |
| [restoring-one-file-takes-down-a-linked-folder](bugs/restoring-one-file-takes-down-a-linked-folder.md) | wrong answer | 1 | fixed |
| [retired-holder-makes-follower-stale](bugs/retired-holder-makes-follower-stale.md) | wrong answer | 1 | fixed |
| [retiring-confirms-an-old-disk](bugs/retiring-confirms-an-old-disk.md) | wrong answer | 1 | fixed |
| [retiring-one-of-two-confirms-an-old-disk](bugs/retiring-one-of-two-confirms-an-old-disk.md) | wrong answer | 1 | fixed |
| [returning-follower-misses-damaged-peer](bugs/returning-follower-misses-damaged-peer.md) | wrong answer | 1 | fixed |
| [returning-follower-misses-half-copied-peer](bugs/returning-follower-misses-half-copied-peer.md) | wrong answer | 1 | fixed |
| [revocation-before-catch-up-hits-a-dead-link](bugs/revocation-before-catch-up-hits-a-dead-link.md) | wrong answer | 1 | fixed |
| [same-time-edit-waits-hours](bugs/same-time-edit-waits-hours.md) | wrong answer | 1 | fixed |
| [second-routers-publish-to-each-other](bugs/second-routers-publish-to-each-other.md) | wrong answer | 1 | fixed |
| [seen-edit-is-taken-back](bugs/seen-edit-is-taken-back.md) | wrong answer | 1 | fixed |
| [shrunk-file-stays-in-doubt](bugs/shrunk-file-stays-in-doubt.md) | wrong answer | 1 | fixed |
| [signed-cookie-is-rewritten](bugs/signed-cookie-is-rewritten.md) | wrong answer | 1 | fixed |
| [signed-token-is-rewritten-by-http2](bugs/signed-token-is-rewritten-by-http2.md) | wrong answer | 1 | fixed |
| [silent-friend-hides-a-rekey](bugs/silent-friend-hides-a-rekey.md) | wrong answer | 1 | fixed |
| [stalled-meeting-serves-old-file](bugs/stalled-meeting-serves-old-file.md) | wrong answer | 1 | fixed |
| [stop-loses-the-last-edit](bugs/stop-loses-the-last-edit.md) | wrong answer | 1 | fixed |
| [tun-visits-by-another-link](bugs/tun-visits-by-another-link.md) | wrong answer | 1 | fixed |
| [unpublishing-hides-the-floor](bugs/unpublishing-hides-the-floor.md) | wrong answer | 1 | fixed |
| [unseen-unlisting-beats-rekey](bugs/unseen-unlisting-beats-rekey.md) | wrong answer | 1 | fixed |
| [untold-edit-waits-for-whole-scan](bugs/untold-edit-waits-for-whole-scan.md) | wrong answer | 1 | fixed |
| [upgrade-hides-a-gap-in-history](bugs/upgrade-hides-a-gap-in-history.md) | wrong answer | 1 | fixed |
| [verify-leaves-damage](bugs/verify-leaves-damage.md) | wrong answer | 1 | fixed |
| [visitors-use-up-descriptors](bugs/visitors-use-up-descriptors.md) | wrong answer | 1 | fixed |
| [abandoned-takeover-repeats-a-get](bugs/abandoned-takeover-repeats-a-get.md) | wrong answer | 2 | fixed |
| [archived-site-loses-its-scripts](bugs/archived-site-loses-its-scripts.md) | wrong answer | 2 | fixed |
| [away-page-replays-an-old-header](bugs/away-page-replays-an-old-header.md) | wrong answer | 2 | fixed |
| [backup-copied-over-serves-old-files](bugs/backup-copied-over-serves-old-files.md) | wrong answer | 2 | fixed |
| [backup-from-before-upgrade-serves-old-files](bugs/backup-from-before-upgrade-serves-old-files.md) | wrong answer | 2 | fixed |
| [backup-refuses-after-revoking-and-new-links](bugs/backup-refuses-after-revoking-and-new-links.md) | wrong answer | 2 | fixed |
| [confirm-after-old-disk-raises-no-floor](bugs/confirm-after-old-disk-raises-no-floor.md) | wrong answer | 2 | fixed |
| [confirmed-old-disk-counts-old-arbiters](bugs/confirmed-old-disk-counts-old-arbiters.md) | wrong answer | 2 | fixed |
| [content-range-answers-for-another-site](bugs/content-range-answers-for-another-site.md) | wrong answer | 2 | fixed |
| [disk-from-before-invitation-freezes-site](bugs/disk-from-before-invitation-freezes-site.md) | wrong answer | 2 | fixed |
| [doctor-passes-behind-capped-friend](bugs/doctor-passes-behind-capped-friend.md) | wrong answer | 2 | fixed |
| [doubtful-first-holder-raises-no-floor](bugs/doubtful-first-holder-raises-no-floor.md) | wrong answer | 2 | fixed |
| [edit-revives-dropped-page](bugs/edit-revives-dropped-page.md) | wrong answer | 2 | fixed |
| [edit-that-keeps-its-time-is-never-copied](bugs/edit-that-keeps-its-time-is-never-copied.md) | wrong answer | 2 | fixed |
| [fallback-herald-speaks-for-an-absent-holder](bugs/fallback-herald-speaks-for-an-absent-holder.md) | wrong answer | 2 | fixed |
| [feed-entries-go-astray](bugs/feed-entries-go-astray.md) | wrong answer | 2 | fixed |
| [feed-titles-are-misread](bugs/feed-titles-are-misread.md) | wrong answer | 2 | fixed |
| [firefox-takes-cut-answer-for-whole](bugs/firefox-takes-cut-answer-for-whole.md) | wrong answer | 2 | fixed |
| [follower-43s-stale](bugs/follower-43s-stale.md) | wrong answer | 2 | closed |
| [follower-on-old-disk-serves-old-files](bugs/follower-on-old-disk-serves-old-files.md) | wrong answer | 2 | fixed |
| [follower-serves-where-its-first-is-dark](bugs/follower-serves-where-its-first-is-dark.md) | wrong answer | 2 | fixed |
| [followers-list-passes-over-an-unfinished-scan](bugs/followers-list-passes-over-an-unfinished-scan.md) | wrong answer | 2 | fixed |
| [followers-part-when-lost-bytes-return](bugs/followers-part-when-lost-bytes-return.md) | wrong answer | 2 | fixed |
| [full-follower-stops-its-clock](bugs/full-follower-stops-its-clock.md) | wrong answer | 2 | fixed |
| [full-lender-hides-a-follower](bugs/full-lender-hides-a-follower.md) | wrong answer | 2 | fixed |
| [handed-signpost-stops-nobody](bugs/handed-signpost-stops-nobody.md) | wrong answer | 2 | fixed |
| [history-misdated](bugs/history-misdated.md) | wrong answer | 2 | fixed |
| [in-step-after-one-slow-walk](bugs/in-step-after-one-slow-walk.md) | wrong answer | 2 | fixed |
| [interim-answers-for-another-site](bugs/interim-answers-for-another-site.md) | wrong answer | 2 | fixed |
| [large-folder-serves-deleted-page](bugs/large-folder-serves-deleted-page.md) | wrong answer | 2 | fixed |
| [last-sync-fails-and-is-denied](bugs/last-sync-fails-and-is-denied.md) | wrong answer | 2 | fixed |
| [leap-puts-old-files-before-later-ones](bugs/leap-puts-old-files-before-later-ones.md) | wrong answer | 2 | fixed |
| [lenders-old-disk-hides-a-follower](bugs/lenders-old-disk-hides-a-follower.md) | wrong answer | 2 | fixed |
| [long-silent-friend-hides-a-rekey](bugs/long-silent-friend-hides-a-rekey.md) | wrong answer | 2 | limit |
| [lost-front-page-is-not-found](bugs/lost-front-page-is-not-found.md) | wrong answer | 2 | fixed |
| [mirror-takes-another-folder](bugs/mirror-takes-another-folder.md) | wrong answer | 2 | fixed |
| [missing-inbox-is-called-empty](bugs/missing-inbox-is-called-empty.md) | wrong answer | 2 | fixed |
| [move-during-list-drops-files](bugs/move-during-list-drops-files.md) | wrong answer | 2 | fixed |
| [new-page-with-old-time-is-not-copied](bugs/new-page-with-old-time-is-not-copied.md) | wrong answer | 2 | fixed |
| [notice-misses-one-of-many-followers](bugs/notice-misses-one-of-many-followers.md) | wrong answer | 2 | fixed |
| [old-disk-counts-old-arbiters](bugs/old-disk-counts-old-arbiters.md) | wrong answer | 2 | fixed |
| [old-disk-frees-an-outrun-follower](bugs/old-disk-frees-an-outrun-follower.md) | wrong answer | 2 | fixed |
| [old-disk-gives-too-low-a-floor](bugs/old-disk-gives-too-low-a-floor.md) | wrong answer | 2 | fixed |
| [old-disk-thinks-follower-is-shut-out](bugs/old-disk-thinks-follower-is-shut-out.md) | wrong answer | 2 | fixed |
| [old-disk-undoes-allow](bugs/old-disk-undoes-allow.md) | wrong answer | 2 | fixed |
| [old-first-holder-serves-below-the-floor](bugs/old-first-holder-serves-below-the-floor.md) | wrong answer | 2 | fixed |
| [old-page-acts-on-what-came-later](bugs/old-page-acts-on-what-came-later.md) | wrong answer | 2 | fixed |
| [one-of-two-followers-goes-back](bugs/one-of-two-followers-goes-back.md) | wrong answer | 2 | fixed |
| [one-way-stall-yields-two-versions](bugs/one-way-stall-yields-two-versions.md) | wrong answer | 2 | fixed |
| [outrun-blocks-rescue-from-follower](bugs/outrun-blocks-rescue-from-follower.md) | wrong answer | 2 | fixed |
| [page-says-failed-and-publishes](bugs/page-says-failed-and-publishes.md) | wrong answer | 2 | fixed |
| [page-turned-folder-keeps-dropped-page](bugs/page-turned-folder-keeps-dropped-page.md) | wrong answer | 2 | fixed |
| [proxy-departs-from-http](bugs/proxy-departs-from-http.md) | wrong answer | 2 | fixed |
| [publish-prints-a-revoked-main-link](bugs/publish-prints-a-revoked-main-link.md) | wrong answer | 2 | fixed |
| [raw-stream-that-is-a-request-is-edited](bugs/raw-stream-that-is-a-request-is-edited.md) | wrong answer | 2 | fixed |
| [rclone-misses-edit](bugs/rclone-misses-edit.md) | wrong answer | 2 | fixed |
| [reader-goes-back-for-seconds](bugs/reader-goes-back-for-seconds.md) | wrong answer | 2 | fixed |
| [recovery-loses-to-rekey](bugs/recovery-loses-to-rekey.md) | wrong answer | 2 | closed |
| [refusals-outrun-a-late-holder](bugs/refusals-outrun-a-late-holder.md) | wrong answer | 2 | fixed |
| [rekey-loses-to-rival-of-same-day](bugs/rekey-loses-to-rival-of-same-day.md) | wrong answer | 2 | fixed |
| [rekeys-at-once-run-ahead](bugs/rekeys-at-once-run-ahead.md) | wrong answer | 2 | fixed |
| [relayed-file-is-denied-again](bugs/relayed-file-is-denied-again.md) | wrong answer | 2 | fixed |
| [repeated-signpost-stops-nobody](bugs/repeated-signpost-stops-nobody.md) | wrong answer | 2 | fixed |
| [replaced-router-gives-out-a-dead-link](bugs/replaced-router-gives-out-a-dead-link.md) | wrong answer | 2 | fixed |
| [republished-folder-gives-too-low-a-floor](bugs/republished-folder-gives-too-low-a-floor.md) | wrong answer | 2 | fixed |
| [republished-mirror-keeps-dropped-page](bugs/republished-mirror-keeps-dropped-page.md) | wrong answer | 2 | fixed |
| [restart-loses-the-leap](bugs/restart-loses-the-leap.md) | wrong answer | 2 | fixed |
| [restart-revives-dropped-page](bugs/restart-revives-dropped-page.md) | wrong answer | 2 | fixed |
| [restarted-first-holder-publishes-too-soon](bugs/restarted-first-holder-publishes-too-soon.md) | wrong answer | 2 | fixed |
| [restic-restore-passes-for-edits](bugs/restic-restore-passes-for-edits.md) | wrong answer | 2 | fixed |
| [restore-skips-a-nickname](bugs/restore-skips-a-nickname.md) | wrong answer | 2 | fixed |
| [returning-neighbours-end-catching-up](bugs/returning-neighbours-end-catching-up.md) | wrong answer | 2 | fixed |
| [silent-websocket-changes-holder](bugs/silent-websocket-changes-holder.md) | wrong answer | 2 | fixed |
| [site-taken-off-looks-live](bugs/site-taken-off-looks-live.md) | wrong answer | 2 | fixed |
| [slow-rebuild-keeps-dropped-page](bugs/slow-rebuild-keeps-dropped-page.md) | wrong answer | 2 | fixed |
| [slow-walk-delays-the-floor](bugs/slow-walk-delays-the-floor.md) | wrong answer | 2 | fixed |
| [status-calls-a-silent-site-reachable](bugs/status-calls-a-silent-site-reachable.md) | wrong answer | 2 | fixed |
| [stopped-follower-shows-earlier-version](bugs/stopped-follower-shows-earlier-version.md) | wrong answer | 2 | fixed |
| [stopped-router-gives-out-revoked-link](bugs/stopped-router-gives-out-revoked-link.md) | wrong answer | 2 | fixed |
| [styles-stay-a-minute-old](bugs/styles-stay-a-minute-old.md) | wrong answer | 2 | fixed |
| [third-follower-lags-behind-a-relay](bugs/third-follower-lags-behind-a-relay.md) | wrong answer | 2 | fixed |
| [traceless-edit-waits-for-hashing](bugs/traceless-edit-waits-for-hashing.md) | wrong answer | 2 | limit |
| [tun-nickname-takes-another-site](bugs/tun-nickname-takes-another-site.md) | wrong answer | 2 | fixed |
| [two-readers-share-one-link](bugs/two-readers-share-one-link.md) | wrong answer | 2 | fixed |
| [two-retirements-hide-the-floor](bugs/two-retirements-hide-the-floor.md) | wrong answer | 2 | fixed |
| [undated-restore-passes-for-an-undo](bugs/undated-restore-passes-for-an-undo.md) | wrong answer | 2 | limit |
| [unix-socket-refuses-a-crowd](bugs/unix-socket-refuses-a-crowd.md) | wrong answer | 2 | fixed |
| [unnoticed-snapshot-counts-old-arbiters](bugs/unnoticed-snapshot-counts-old-arbiters.md) | wrong answer | 2 | open |
| [unplugged-copy-passes-a-truncated-file](bugs/unplugged-copy-passes-a-truncated-file.md) | wrong answer | 2 | fixed |
| [unpublished-version-is-shown-as-earlier](bugs/unpublished-version-is-shown-as-earlier.md) | wrong answer | 2 | fixed |
| [unreadable-front-page-is-not-found](bugs/unreadable-front-page-is-not-found.md) | wrong answer | 2 | fixed |
| [unsaved-signpost-publishes-an-edit](bugs/unsaved-signpost-publishes-an-edit.md) | wrong answer | 2 | fixed |
| [vouched-follower-lags-unknown-to-the-first](bugs/vouched-follower-lags-unknown-to-the-first.md) | wrong answer | 2 | fixed |
| [waiting-reader-gets-a-lost-edit](bugs/waiting-reader-gets-a-lost-edit.md) | wrong answer | 2 | fixed |
| [witnesses-repeat-a-wrong-time](bugs/witnesses-repeat-a-wrong-time.md) | wrong answer | 2 | fixed |
| [wrong-clock-misdates-history](bugs/wrong-clock-misdates-history.md) | wrong answer | 2 | fixed |
| [a-file-is-delivered-twice](bugs/a-file-is-delivered-twice.md) | wrong answer | 3 | fixed |
| [arbiter-on-an-old-disk-votes](bugs/arbiter-on-an-old-disk-votes.md) | wrong answer | 3 | fixed |
| [back-shows-revoked-link](bugs/back-shows-revoked-link.md) | wrong answer | 3 | fixed |
| [backup-refuses-after-a-seizure](bugs/backup-refuses-after-a-seizure.md) | wrong answer | 3 | fixed |
| [clock-ahead-once-spoils-later-rekeys](bugs/clock-ahead-once-spoils-later-rekeys.md) | wrong answer | 3 | fixed |
| [commands-hide-what-no-friend-keeps](bugs/commands-hide-what-no-friend-keeps.md) | wrong answer | 3 | fixed |
| [confirm-misstates-what-it-erases](bugs/confirm-misstates-what-it-erases.md) | wrong answer | 3 | fixed |
| [confirm-returns-before-the-waiver](bugs/confirm-returns-before-the-waiver.md) | wrong answer | 3 | fixed |
| [confirmed-follower-gets-no-floor](bugs/confirmed-follower-gets-no-floor.md) | wrong answer | 3 | fixed |
| [deleted-further-page-stalls-restore](bugs/deleted-further-page-stalls-restore.md) | wrong answer | 3 | fixed |
| [doctor-advises-mirror-of-wrong-port](bugs/doctor-advises-mirror-of-wrong-port.md) | wrong answer | 3 | fixed |
| [doctor-passes-files-that-stop-the-router](bugs/doctor-passes-files-that-stop-the-router.md) | wrong answer | 3 | fixed |
| [doctor-says-readers-wait-beside-a-follower](bugs/doctor-says-readers-wait-beside-a-follower.md) | wrong answer | 3 | fixed |
| [early-refusals](bugs/early-refusals.md) | wrong answer | 3 | closed |
| [empty-neighbours-end-catching-up](bugs/empty-neighbours-end-catching-up.md) | wrong answer | 3 | fixed |
| [erasure-is-not-kept-for-the-only-keeper](bugs/erasure-is-not-kept-for-the-only-keeper.md) | wrong answer | 3 | fixed |
| [erasure-leaves-what-a-moved-folder-had](bugs/erasure-leaves-what-a-moved-folder-had.md) | wrong answer | 3 | fixed |
| [followed-site-in-old-encoding](bugs/followed-site-in-old-encoding.md) | wrong answer | 3 | fixed |
| [follower-calls-stale-mirror-newer](bugs/follower-calls-stale-mirror-newer.md) | wrong answer | 3 | fixed |
| [follower-finds-old-disk-late](bugs/follower-finds-old-disk-late.md) | wrong answer | 3 | fixed |
| [further-folder-misses-passed-floor](bugs/further-folder-misses-passed-floor.md) | wrong answer | 3 | fixed |
| [gateway-gives-another-tcp-port](bugs/gateway-gives-another-tcp-port.md) | wrong answer | 3 | fixed |
| [hashing-makes-in-step-early](bugs/hashing-makes-in-step-early.md) | wrong answer | 3 | fixed |
| [history-is-seconds-off](bugs/history-is-seconds-off.md) | wrong answer | 3 | fixed |
| [killed-rekey-holds-given-up-block](bugs/killed-rekey-holds-given-up-block.md) | wrong answer | 3 | fixed |
| [last-collected-file-passes-for-new](bugs/last-collected-file-passes-for-new.md) | wrong answer | 3 | fixed |
| [late-noticed-snapshot-shortens-a-lapse](bugs/late-noticed-snapshot-shortens-a-lapse.md) | wrong answer | 3 | fixed |
| [late-takeover-repeats-a-stray-request](bugs/late-takeover-repeats-a-stray-request.md) | wrong answer | 3 | fixed |
| [link-to-lost-disk-is-not-found](bugs/link-to-lost-disk-is-not-found.md) | wrong answer | 3 | fixed |
| [listing-omits-a-lost-file](bugs/listing-omits-a-lost-file.md) | wrong answer | 3 | fixed |
| [lone-site-is-told-to-fetch-from-nobody](bugs/lone-site-is-told-to-fetch-from-nobody.md) | wrong answer | 3 | fixed |
| [lost-identity-hides-the-floor](bugs/lost-identity-hides-the-floor.md) | wrong answer | 3 | fixed |
| [lost-pages-allow-an-early-replay](bugs/lost-pages-allow-an-early-replay.md) | wrong answer | 3 | limit |
| [mending-replaces-links](bugs/mending-replaces-links.md) | wrong answer | 3 | fixed |
| [mending-undoes-an-edit](bugs/mending-undoes-an-edit.md) | wrong answer | 3 | fixed |
| [mirror-fails-when-folder-becomes-file](bugs/mirror-fails-when-folder-becomes-file.md) | wrong answer | 3 | fixed |
| [mirror-leaves-old-disk-with-deleted-page](bugs/mirror-leaves-old-disk-with-deleted-page.md) | wrong answer | 3 | fixed |
| [mirror-misses-mapped-edit](bugs/mirror-misses-mapped-edit.md) | wrong answer | 3 | fixed |
| [mirroring-a-part-wipes-the-record](bugs/mirroring-a-part-wipes-the-record.md) | wrong answer | 3 | fixed |
| [nickname-drops-the-path](bugs/nickname-drops-the-path.md) | wrong answer | 3 | fixed |
| [nickname-redirect-changes-site](bugs/nickname-redirect-changes-site.md) | wrong answer | 3 | fixed |
| [old-disk-and-clock-repeat-a-get](bugs/old-disk-and-clock-repeat-a-get.md) | wrong answer | 3 | fixed |
| [old-disk-sets-dates-back](bugs/old-disk-sets-dates-back.md) | wrong answer | 3 | fixed |
| [page-lists-a-revoked-link-without-a-word](bugs/page-lists-a-revoked-link-without-a-word.md) | wrong answer | 3 | fixed |
| [proxy-changes-the-address](bugs/proxy-changes-the-address.md) | wrong answer | 3 | fixed |
| [publish-beside-keys-remove-voids-the-paper](bugs/publish-beside-keys-remove-voids-the-paper.md) | wrong answer | 3 | fixed |
| [rclone-keeps-an-old-page](bugs/rclone-keeps-an-old-page.md) | wrong answer | 3 | fixed |
| [rekey-repeats-a-get](bugs/rekey-repeats-a-get.md) | wrong answer | 3 | fixed |
| [restore-takes-other-network](bugs/restore-takes-other-network.md) | wrong answer | 3 | fixed |
| [restored-directory-hides-later-edits](bugs/restored-directory-hides-later-edits.md) | wrong answer | 3 | fixed |
| [resume-by-date-joins-versions](bugs/resume-by-date-joins-versions.md) | wrong answer | 3 | fixed |
| [second-continue-answers-for-another-site](bugs/second-continue-answers-for-another-site.md) | wrong answer | 3 | fixed |
| [second-leap-falls-short-of-the-first](bugs/second-leap-falls-short-of-the-first.md) | wrong answer | 3 | fixed |
| [setting-in-capitals-is-overridden](bugs/setting-in-capitals-is-overridden.md) | wrong answer | 3 | fixed |
| [shut-off-follower-says-it-serves](bugs/shut-off-follower-says-it-serves.md) | wrong answer | 3 | fixed |
| [slow-walk-delays-untold-edit](bugs/slow-walk-delays-untold-edit.md) | wrong answer | 3 | fixed |
| [spared-follower-serves-old-folder](bugs/spared-follower-serves-old-folder.md) | wrong answer | 3 | fixed |
| [stale-follower-passes-no-floor](bugs/stale-follower-passes-no-floor.md) | wrong answer | 3 | fixed |
| [takeover-repeats-a-stray-request](bugs/takeover-repeats-a-stray-request.md) | wrong answer | 3 | fixed |
| [two-forms-of-a-link-count-as-two-sites](bugs/two-forms-of-a-link-count-as-two-sites.md) | wrong answer | 3 | fixed |
| [unsafe-get-travels-early](bugs/unsafe-get-travels-early.md) | wrong answer | 3 | fixed |
| [unstored-change-outlasts-its-undo](bugs/unstored-change-outlasts-its-undo.md) | wrong answer | 3 | open |
| [upgrade-reports-a-large-loss](bugs/upgrade-reports-a-large-loss.md) | wrong answer | 3 | fixed |
| [upgraded-follower-cannot-restore](bugs/upgraded-follower-cannot-restore.md) | wrong answer | 3 | fixed |
| [vanished-readers-count-as-a-crowd](bugs/vanished-readers-count-as-a-crowd.md) | wrong answer | 3 | open |
| [wrong-time-sticks](bugs/wrong-time-sticks.md) | wrong answer | 3 | fixed |
| [wrong-witnesses-allow-a-replay](bugs/wrong-witnesses-allow-a-replay.md) | wrong answer | 3 | fixed |
| [wrong-witnesses-misorder-rekeys](bugs/wrong-witnesses-misorder-rekeys.md) | wrong answer | 3 | limit |
| [wrong-witnesses-replay-an-early-request](bugs/wrong-witnesses-replay-an-early-request.md) | wrong answer | 3 | fixed |
| [closed-log-kills-router](bugs/closed-log-kills-router.md) | crash or hang | 1 | fixed |
| [gigabyte-connection-jams-a-site](bugs/gigabyte-connection-jams-a-site.md) | crash or hang | 1 | fixed |
| [shrunken-path-stalls-a-tunnel](bugs/shrunken-path-stalls-a-tunnel.md) | crash or hang | 1 | fixed |
| [socks-port-zero-kills-router](bugs/socks-port-zero-kills-router.md) | crash or hang | 1 | fixed |
| [backup-hangs-in-locked-folder](bugs/backup-hangs-in-locked-folder.md) | crash or hang | 2 | fixed |
| [bad-sector-hangs-mirror](bugs/bad-sector-hangs-mirror.md) | crash or hang | 2 | fixed |
| [blocked-log-freezes-router](bugs/blocked-log-freezes-router.md) | crash or hang | 2 | fixed |
| [crowd-examines-a-file-again](bugs/crowd-examines-a-file-again.md) | crash or hang | 2 | fixed |
| [day-keys-stop-the-router](bugs/day-keys-stop-the-router.md) | crash or hang | 2 | fixed |
| [deep-overload-loses-tunnels](bugs/deep-overload-loses-tunnels.md) | crash or hang | 2 | not shown |
| [early-reset-is-lost](bugs/early-reset-is-lost.md) | crash or hang | 2 | fixed |
| [friends-swamp-a-slow-line](bugs/friends-swamp-a-slow-line.md) | crash or hang | 2 | open |
| [full-site-keeps-visitors-waiting](bugs/full-site-keeps-visitors-waiting.md) | crash or hang | 2 | fixed |
| [newcomer-gets-neither-page-nor-refusal](bugs/newcomer-gets-neither-page-nor-refusal.md) | crash or hang | 2 | fixed |
| [nickname-holds-a-raw-stream](bugs/nickname-holds-a-raw-stream.md) | crash or hang | 2 | fixed |
| [overload-trace](bugs/overload-trace.md) | crash or hang | 2 | fixed |
| [raw-stream-hangs](bugs/raw-stream-hangs.md) | crash or hang | 2 | fixed |
| [rekey-all-panics-with-only-given-up-blocks](bugs/rekey-all-panics-with-only-given-up-blocks.md) | crash or hang | 2 | fixed |
| [remedy-for-a-dark-site-hangs](bugs/remedy-for-a-dark-site-hangs.md) | crash or hang | 2 | fixed |
| [retirement-stops-the-other-follower](bugs/retirement-stops-the-other-follower.md) | crash or hang | 2 | fixed |
| [stalled-folder-piles-up-threads](bugs/stalled-folder-piles-up-threads.md) | crash or hang | 2 | fixed |
| [starved-router-buries-old-connections](bugs/starved-router-buries-old-connections.md) | crash or hang | 2 | fixed |
| [tun-hangup-hangs-programs](bugs/tun-hangup-hangs-programs.md) | crash or hang | 2 | fixed |
| [unfinished-headers-fill-a-holder](bugs/unfinished-headers-fill-a-holder.md) | crash or hang | 2 | fixed |
| [each-change-pins-all-blocks](bugs/each-change-pins-all-blocks.md) | crash or hang | 3 | fixed |
| [paused-router-leaves-commands-guessing](bugs/paused-router-leaves-commands-guessing.md) | crash or hang | 3 | fixed |
| [stalled-downloads-fill-the-kernel](bugs/stalled-downloads-fill-the-kernel.md) | crash or hang | 3 | open |
| [capped-owner-never-saves-claim](bugs/capped-owner-never-saves-claim.md) | availability | 1 | fixed |
| [crowd-and-kill-take-50s](bugs/crowd-and-kill-take-50s.md) | availability | 1 | fixed |
| [first-hop-friend-never-used](bugs/first-hop-friend-never-used.md) | availability | 1 | fixed |
| [given-site-bars-new-sites](bugs/given-site-bars-new-sites.md) | availability | 1 | fixed |
| [honest-split-takes-50s](bugs/honest-split-takes-50s.md) | availability | 1 | fixed |
| [lost-heralds-cost-13s](bugs/lost-heralds-cost-13s.md) | availability | 1 | fixed |
| [retired-holder-hides-first-holder](bugs/retired-holder-hides-first-holder.md) | availability | 1 | fixed |
| [retirement-collects-nothing](bugs/retirement-collects-nothing.md) | availability | 1 | fixed |
| [revocation-shuts-a-site-without-a-guard](bugs/revocation-shuts-a-site-without-a-guard.md) | availability | 1 | fixed |
| [revoked-connections-linger](bugs/revoked-connections-linger.md) | availability | 1 | fixed |
| [revoked-reader-hides-first-holder](bugs/revoked-reader-hides-first-holder.md) | availability | 1 | fixed |
| [all-guards-refuses-beside-second-holder](bugs/all-guards-refuses-beside-second-holder.md) | availability | 2 | fixed |
| [apache-keep-alive-spoils-takeover](bugs/apache-keep-alive-spoils-takeover.md) | availability | 2 | fixed |
| [backup-blocks-rescue-by-mirror](bugs/backup-blocks-rescue-by-mirror.md) | availability | 2 | fixed |
| [big-owner-returns-to-a-backlog](bugs/big-owner-returns-to-a-backlog.md) | availability | 2 | fixed |
| [blank-lines-count-as-requests](bugs/blank-lines-count-as-requests.md) | availability | 2 | fixed |
| [cap-takes-down-site-with-no-legs](bugs/cap-takes-down-site-with-no-legs.md) | availability | 2 | fixed |
| [capped-owner-keeps-cut-off-guard](bugs/capped-owner-keeps-cut-off-guard.md) | availability | 2 | open |
| [capped-owner-keeps-smaller-part](bugs/capped-owner-keeps-smaller-part.md) | availability | 2 | fixed |
| [chown-keeps-follower-from-serving](bugs/chown-keeps-follower-from-serving.md) | availability | 2 | fixed |
| [clock-locks-out-a-moved-friend](bugs/clock-locks-out-a-moved-friend.md) | availability | 2 | fixed |
| [closed-port-passes-for-unreachable](bugs/closed-port-passes-for-unreachable.md) | availability | 2 | fixed |
| [collapse-when-starved](bugs/collapse-when-starved.md) | availability | 2 | not shown |
| [command-at-start-passes-for-an-old-disk](bugs/command-at-start-passes-for-an-old-disk.md) | availability | 2 | fixed |
| [connection-never-moves-back](bugs/connection-never-moves-back.md) | availability | 2 | fixed |
| [console-page-is-reset](bugs/console-page-is-reset.md) | availability | 2 | fixed |
| [crowds-plan-fails](bugs/crowds-plan-fails.md) | availability | 2 | open |
| [download-waits-behind-copy](bugs/download-waits-behind-copy.md) | availability | 2 | fixed |
| [ended-go-program-refuses-visitors](bugs/ended-go-program-refuses-visitors.md) | availability | 2 | fixed |
| [fast-start-fills-a-slow-line](bugs/fast-start-fills-a-slow-line.md) | availability | 2 | fixed |
| [floor-takes-newest-folder-for-old](bugs/floor-takes-newest-folder-for-old.md) | availability | 2 | fixed |
| [follower-stalls-after-disk-was-full](bugs/follower-stalls-after-disk-was-full.md) | availability | 2 | fixed |
| [follower-with-only-a-list-takes-the-readers](bugs/follower-with-only-a-list-takes-the-readers.md) | availability | 2 | fixed |
| [followers-delay-resuming](bugs/followers-delay-resuming.md) | availability | 2 | fixed |
| [full-follower-never-deletes](bugs/full-follower-never-deletes.md) | availability | 2 | fixed |
| [half-close-gets-503](bugs/half-close-gets-503.md) | availability | 2 | fixed |
| [holder-without-disk-refuses-readers](bugs/holder-without-disk-refuses-readers.md) | availability | 2 | fixed |
| [hung-follower-never-steps-in](bugs/hung-follower-never-steps-in.md) | availability | 2 | fixed |
| [hung-share-takes-folder](bugs/hung-share-takes-folder.md) | availability | 2 | fixed |
| [hung-subfolder-is-not-taken-over](bugs/hung-subfolder-is-not-taken-over.md) | availability | 2 | fixed |
| [interrupted-closing-shuts-second-router](bugs/interrupted-closing-shuts-second-router.md) | availability | 2 | fixed |
| [late-after-long-outage](bugs/late-after-long-outage.md) | availability | 2 | fixed |
| [late-found-holder-gets-no-time](bugs/late-found-holder-gets-no-time.md) | availability | 2 | fixed |
| [leftover-502s-and-503s](bugs/leftover-502s-and-503s.md) | availability | 2 | fixed |
| [long-header-is-not-taken-over](bugs/long-header-is-not-taken-over.md) | availability | 2 | fixed |
| [long-polls-fill-a-busy-site](bugs/long-polls-fill-a-busy-site.md) | availability | 2 | fixed |
| [lower-port-moves-followers-copy](bugs/lower-port-moves-followers-copy.md) | availability | 2 | fixed |
| [lower-port-resets-downloads](bugs/lower-port-resets-downloads.md) | availability | 2 | fixed |
| [many-followers-hide-first-holder](bugs/many-followers-hide-first-holder.md) | availability | 2 | fixed |
| [mesh-package-edges](bugs/mesh-package-edges.md) | availability | 2 | fixed |
| [minter-delays-rekeys](bugs/minter-delays-rekeys.md) | availability | 2 | fixed |
| [missing-name-reads-the-folder](bugs/missing-name-reads-the-folder.md) | availability | 2 | fixed |
| [moved-inbox-silences-second-router](bugs/moved-inbox-silences-second-router.md) | availability | 2 | fixed |
| [nearly-dead-link-is-kept](bugs/nearly-dead-link-is-kept.md) | availability | 2 | fixed |
| [newcomer-is-dark-on-the-larger-side](bugs/newcomer-is-dark-on-the-larger-side.md) | availability | 2 | fixed |
| [nickname-resets-upload](bugs/nickname-resets-upload.md) | availability | 2 | fixed |
| [no-recovery-after-overload](bugs/no-recovery-after-overload.md) | availability | 2 | closed |
| [offline-start-takes-newest-folder-down](bugs/offline-start-takes-newest-folder-down.md) | availability | 2 | fixed |
| [old-disk-returns-dead-inbox](bugs/old-disk-returns-dead-inbox.md) | availability | 2 | fixed |
| [one-leg-keeps-lossy-allowed-friend](bugs/one-leg-keeps-lossy-allowed-friend.md) | availability | 2 | fixed |
| [one-second-router-shuts-the-inbox](bugs/one-second-router-shuts-the-inbox.md) | availability | 2 | fixed |
| [one-steady-router-cannot-serve-alone](bugs/one-steady-router-cannot-serve-alone.md) | availability | 2 | open |
| [open-connections-shut-out-newcomers](bugs/open-connections-shut-out-newcomers.md) | availability | 2 | fixed |
| [ordinary-words-shut-a-site](bugs/ordinary-words-shut-a-site.md) | availability | 2 | fixed |
| [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) | availability | 2 | open |
| [overtaken-downloads-are-evicted](bugs/overtaken-downloads-are-evicted.md) | availability | 2 | fixed |
| [own-router-refuses-ended-program](bugs/own-router-refuses-ended-program.md) | availability | 2 | fixed |
| [own-router-refuses-lost-folder](bugs/own-router-refuses-lost-folder.md) | availability | 2 | fixed |
| [page-fills-its-readers-router](bugs/page-fills-its-readers-router.md) | availability | 2 | fixed |
| [page-hides-waiting-first-friend](bugs/page-hides-waiting-first-friend.md) | availability | 2 | fixed |
| [page-is-reset-by-its-name](bugs/page-is-reset-by-its-name.md) | availability | 2 | fixed |
| [parked-stand-in-resets-download](bugs/parked-stand-in-resets-download.md) | availability | 2 | fixed |
| [paused-downloads-lost](bugs/paused-downloads-lost.md) | availability | 2 | fixed |
| [prose-is-refused-as-a-request](bugs/prose-is-refused-as-a-request.md) | availability | 2 | fixed |
| [question-breaks-web-servers](bugs/question-breaks-web-servers.md) | availability | 2 | fixed |
| [quick-restart-two-holders](bugs/quick-restart-two-holders.md) | availability | 2 | fixed |
| [reader-header-spoils-takeover](bugs/reader-header-spoils-takeover.md) | availability | 2 | fixed |
| [rebuild-doubts-pages-of-a-round-size](bugs/rebuild-doubts-pages-of-a-round-size.md) | availability | 2 | fixed |
| [redirect-names-the-inner-port](bugs/redirect-names-the-inner-port.md) | availability | 2 | fixed |
| [refusal-lost-resets-reader](bugs/refusal-lost-resets-reader.md) | availability | 2 | fixed |
| [refused-file-waits-for-weeks](bugs/refused-file-waits-for-weeks.md) | availability | 2 | fixed |
| [rekey-resets-a-get](bugs/rekey-resets-a-get.md) | availability | 2 | fixed |
| [rekey-under-a-crowd-leaves-a-gap](bugs/rekey-under-a-crowd-leaves-a-gap.md) | availability | 2 | not shown |
| [renew-refuses-missing-identity](bugs/renew-refuses-missing-identity.md) | availability | 2 | fixed |
| [reopened-inbox-shuts-second-router](bugs/reopened-inbox-shuts-second-router.md) | availability | 2 | fixed |
| [restart-at-night-takes-back-edits](bugs/restart-at-night-takes-back-edits.md) | availability | 2 | fixed |
| [restored-keys-make-no-site](bugs/restored-keys-make-no-site.md) | availability | 2 | fixed |
| [retire-and-stop-takes-site-down](bugs/retire-and-stop-takes-site-down.md) | availability | 2 | fixed |
| [retirement-changes-tags](bugs/retirement-changes-tags.md) | availability | 2 | fixed |
| [retirement-resets-a-new-request](bugs/retirement-resets-a-new-request.md) | availability | 2 | fixed |
| [retiring-a-holder-resets-everybody](bugs/retiring-a-holder-resets-everybody.md) | availability | 2 | fixed |
| [return-plan-answers-late](bugs/return-plan-answers-late.md) | availability | 2 | fixed |
| [returning-follower-takes-the-site-down](bugs/returning-follower-takes-the-site-down.md) | availability | 2 | fixed |
| [saving-a-claim-has-no-bound](bugs/saving-a-claim-has-no-bound.md) | availability | 2 | fixed |
| [second-outage-resets-an-answer](bugs/second-outage-resets-an-answer.md) | availability | 2 | open |
| [second-outage-two-holders](bugs/second-outage-two-holders.md) | availability | 2 | fixed |
| [second-request-two-holders](bugs/second-request-two-holders.md) | availability | 2 | fixed |
| [shelf-abuse](bugs/shelf-abuse.md) | availability | 2 | fixed |
| [shelf-resume-resets](bugs/shelf-resume-resets.md) | availability | 2 | fixed |
| [short-upload-waits](bugs/short-upload-waits.md) | availability | 2 | fixed |
| [silent-link-takes-every-place](bugs/silent-link-takes-every-place.md) | availability | 2 | fixed |
| [site-stays-full-after-a-crowd](bugs/site-stays-full-after-a-crowd.md) | availability | 2 | fixed |
| [slow-disk-refuses-fresh-file](bugs/slow-disk-refuses-fresh-file.md) | availability | 2 | fixed |
| [slow-holder-is-taken-for-lost](bugs/slow-holder-is-taken-for-lost.md) | availability | 2 | fixed |
| [slow-line-return](bugs/slow-line-return.md) | availability | 2 | fixed |
| [slow-steady-download-from-a-web-server](bugs/slow-steady-download-from-a-web-server.md) | availability | 2 | fixed |
| [split-fails-pages](bugs/split-fails-pages.md) | availability | 2 | not shown |
| [stalling-friend-delays-the-start](bugs/stalling-friend-delays-the-start.md) | availability | 2 | open |
| [starved-followers-refuse-and-hang](bugs/starved-followers-refuse-and-hang.md) | availability | 2 | not shown |
| [starved-returns-by-tcp-are-late](bugs/starved-returns-by-tcp-are-late.md) | availability | 2 | fixed |
| [starved-routers-refuse-and-reset](bugs/starved-routers-refuse-and-reset.md) | availability | 2 | open |
| [stray-hello-spoils-a-takeover](bugs/stray-hello-spoils-a-takeover.md) | availability | 2 | fixed |
| [take-it-off-takes-off-another-site](bugs/take-it-off-takes-off-another-site.md) | availability | 2 | fixed |
| [takeover-resets-slow-reader](bugs/takeover-resets-slow-reader.md) | availability | 2 | fixed |
| [tls-program-is-refused-for-good](bugs/tls-program-is-refused-for-good.md) | availability | 2 | fixed |
| [tun-nickname-sticks](bugs/tun-nickname-sticks.md) | availability | 2 | fixed |
| [two-rekeys-fail-a-get](bugs/two-rekeys-fail-a-get.md) | availability | 2 | fixed |
| [udp-stays-with-a-lost-program](bugs/udp-stays-with-a-lost-program.md) | availability | 2 | fixed |
| [udp-waits-for-dead-holder](bugs/udp-waits-for-dead-holder.md) | availability | 2 | fixed |
| [undo-from-a-kept-file-is-refused](bugs/undo-from-a-kept-file-is-refused.md) | availability | 2 | fixed |
| [unlisting-again-changes-tags](bugs/unlisting-again-changes-tags.md) | availability | 2 | fixed |
| [unlisting-on-hand-holder-shuts-off-first](bugs/unlisting-on-hand-holder-shuts-off-first.md) | availability | 2 | fixed |
| [upgrade-holds-back-plain-tex](bugs/upgrade-holds-back-plain-tex.md) | availability | 2 | fixed |
| [upgraded-follower-forgets-its-copy](bugs/upgraded-follower-forgets-its-copy.md) | availability | 2 | fixed |
| [upgraded-keys-of-two-phrases-make-no-site](bugs/upgraded-keys-of-two-phrases-make-no-site.md) | availability | 2 | fixed |
| [uploads-crawl-on-overloaded-links](bugs/uploads-crawl-on-overloaded-links.md) | availability | 2 | open |
| [visitor-changes-address-and-is-logged-out](bugs/visitor-changes-address-and-is-logged-out.md) | availability | 2 | fixed |
| [wrong-clock-locks-out-without-witnesses](bugs/wrong-clock-locks-out-without-witnesses.md) | availability | 2 | fixed |
| [allow-fails-on-busy-allowed-file](bugs/allow-fails-on-busy-allowed-file.md) | availability | 3 | fixed |
| [answer-at-a-private-pages-name-is-refused](bugs/answer-at-a-private-pages-name-is-refused.md) | availability | 3 | open |
| [big-owner-backlog](bugs/big-owner-backlog.md) | availability | 3 | open |
| [bin-uses-up-inodes](bugs/bin-uses-up-inodes.md) | availability | 3 | open |
| [black-hole-keeps-an-owner-out](bugs/black-hole-keeps-an-owner-out.md) | availability | 3 | fixed |
| [browsers-visit-is-kept-apart](bugs/browsers-visit-is-kept-apart.md) | availability | 3 | fixed |
| [busy-site-resets-its-console-page](bugs/busy-site-resets-its-console-page.md) | availability | 3 | fixed |
| [choosy-entry-keeps-a-reader-out](bugs/choosy-entry-keeps-a-reader-out.md) | availability | 3 | fixed |
| [chromium-blocks-downloads](bugs/chromium-blocks-downloads.md) | availability | 3 | fixed |
| [chromium-fails-at-some-sites](bugs/chromium-fails-at-some-sites.md) | availability | 3 | open |
| [claim-goes-to-the-old-network](bugs/claim-goes-to-the-old-network.md) | availability | 3 | fixed |
| [closed-listener-resets-next-visitor](bugs/closed-listener-resets-next-visitor.md) | availability | 3 | fixed |
| [closed-port-takes-four-round-trips](bugs/closed-port-takes-four-round-trips.md) | availability | 3 | fixed |
| [collection-is-slow](bugs/collection-is-slow.md) | availability | 3 | fixed |
| [crowd-exceeds-one-leg](bugs/crowd-exceeds-one-leg.md) | availability | 3 | open |
| [ctrl-c-leaves-the-terminal-silent](bugs/ctrl-c-leaves-the-terminal-silent.md) | availability | 3 | fixed |
| [dark-command-waits-unexplained](bugs/dark-command-waits-unexplained.md) | availability | 3 | fixed |
| [dark-notices-hold-up-a-revocation](bugs/dark-notices-hold-up-a-revocation.md) | availability | 3 | fixed |
| [dark-site-makes-others-exit-3](bugs/dark-site-makes-others-exit-3.md) | availability | 3 | fixed |
| [dead-route-outlives-its-bound](bugs/dead-route-outlives-its-bound.md) | availability | 3 | open |
| [dead-streams-hold-up-a-busy-site](bugs/dead-streams-hold-up-a-busy-site.md) | availability | 3 | fixed |
| [digest-site-resets-readers](bugs/digest-site-resets-readers.md) | availability | 3 | fixed |
| [door-stays-shut-after-a-later-release](bugs/door-stays-shut-after-a-later-release.md) | availability | 3 | fixed |
| [doubled-first-get-blocks-takeover](bugs/doubled-first-get-blocks-takeover.md) | availability | 3 | fixed |
| [download-fell-silent-under-faults](bugs/download-fell-silent-under-faults.md) | availability | 3 | not shown |
| [droppers-still-cost-pages](bugs/droppers-still-cost-pages.md) | availability | 3 | open |
| [earlier-page-comes-late](bugs/earlier-page-comes-late.md) | availability | 3 | fixed |
| [empty-file-lets-a-stalled-one-hold-up-changes](bugs/empty-file-lets-a-stalled-one-hold-up-changes.md) | availability | 3 | fixed |
| [feeds-are-not-taken-over](bugs/feeds-are-not-taken-over.md) | availability | 3 | open |
| [first-copy-says-nobody-is-in-reach](bugs/first-copy-says-nobody-is-in-reach.md) | availability | 3 | fixed |
| [first-word-get-resets-a-stream](bugs/first-word-get-resets-a-stream.md) | availability | 3 | open |
| [flood-pushes-a-new-owner-out](bugs/flood-pushes-a-new-owner-out.md) | availability | 3 | open |
| [follower-of-old-release-spoils-origin](bugs/follower-of-old-release-spoils-origin.md) | availability | 3 | fixed |
| [follower-refuses-page-as-first-returns](bugs/follower-refuses-page-as-first-returns.md) | availability | 3 | open |
| [follower-refuses-rivals-too-soon](bugs/follower-refuses-rivals-too-soon.md) | availability | 3 | fixed |
| [follower-stays-apart-after-a-power-cut](bugs/follower-stays-apart-after-a-power-cut.md) | availability | 3 | not shown |
| [follower-stays-stale-after-mending](bugs/follower-stays-stale-after-mending.md) | availability | 3 | fixed |
| [followers-delay-a-closed-port](bugs/followers-delay-a-closed-port.md) | availability | 3 | fixed |
| [followers-refuse-a-twice-edited-page](bugs/followers-refuse-a-twice-edited-page.md) | availability | 3 | fixed |
| [form-leaves-its-visit](bugs/form-leaves-its-visit.md) | availability | 3 | fixed |
| [forward-stays-shut](bugs/forward-stays-shut.md) | availability | 3 | fixed |
| [frozen-router-keeps-its-slow-clock](bugs/frozen-router-keeps-its-slow-clock.md) | availability | 3 | fixed |
| [full-disk-refuses-without-a-word](bugs/full-disk-refuses-without-a-word.md) | availability | 3 | fixed |
| [full-follower-waits-for-consent](bugs/full-follower-waits-for-consent.md) | availability | 3 | open |
| [gateway-gives-another-port-after-a-crash](bugs/gateway-gives-another-port-after-a-crash.md) | availability | 3 | fixed |
| [half-copied-followers-share-nothing](bugs/half-copied-followers-share-nothing.md) | availability | 3 | fixed |
| [header-in-pieces-holds-the-router](bugs/header-in-pieces-holds-the-router.md) | availability | 3 | fixed |
| [herald-forgets-tether-that-it-lists](bugs/herald-forgets-tether-that-it-lists.md) | availability | 3 | fixed |
| [hostile-guards-keep-a-site-down](bugs/hostile-guards-keep-a-site-down.md) | availability | 3 | open |
| [idle-data](bugs/idle-data.md) | availability | 3 | fixed |
| [kept-connections-silent-for-54s](bugs/kept-connections-silent-for-54s.md) | availability | 3 | fixed |
| [lagging-follower-blocks-mending](bugs/lagging-follower-blocks-mending.md) | availability | 3 | fixed |
| [late-holder-finishes-no-answer](bugs/late-holder-finishes-no-answer.md) | availability | 3 | open |
| [leap-shuts-out-follower-in-step](bugs/leap-shuts-out-follower-in-step.md) | availability | 3 | fixed |
| [lone-page-of-a-round-size-is-doubted](bugs/lone-page-of-a-round-size-is-doubted.md) | availability | 3 | open |
| [long-header-asks-for-declined-upload](bugs/long-header-asks-for-declined-upload.md) | availability | 3 | fixed |
| [long-outage](bugs/long-outage.md) | availability | 3 | fixed |
| [long-text-is-not-compressed](bugs/long-text-is-not-compressed.md) | availability | 3 | fixed |
| [lost-lock-slows-a-site-for-days](bugs/lost-lock-slows-a-site-for-days.md) | availability | 3 | fixed |
| [markdown-searches-without-end](bugs/markdown-searches-without-end.md) | availability | 3 | fixed |
| [mending-a-second-disk-freezes-site](bugs/mending-a-second-disk-freezes-site.md) | availability | 3 | fixed |
| [minted-doors-hold-up-a-young-mesh](bugs/minted-doors-hold-up-a-young-mesh.md) | availability | 3 | open |
| [minter-outspends-members](bugs/minter-outspends-members.md) | availability | 3 | open |
| [mirror-fails-when-edited-folder-becomes-file](bugs/mirror-fails-when-edited-folder-becomes-file.md) | availability | 3 | fixed |
| [mirror-misses-overwritten-file](bugs/mirror-misses-overwritten-file.md) | availability | 3 | fixed |
| [misses-fill-a-holder](bugs/misses-fill-a-holder.md) | availability | 3 | fixed |
| [moved-host-name-costs-17s](bugs/moved-host-name-costs-17s.md) | availability | 3 | not shown |
| [new-address-stalls-chromium](bugs/new-address-stalls-chromium.md) | availability | 3 | open |
| [new-claim-blocks-mirror-from-follower](bugs/new-claim-blocks-mirror-from-follower.md) | availability | 3 | fixed |
| [new-film-makes-each-request-wait](bugs/new-film-makes-each-request-wait.md) | availability | 3 | fixed |
| [newer-claim-resets-folder-connections](bugs/newer-claim-resets-folder-connections.md) | availability | 3 | fixed |
| [old-disk-takes-followers-files-down](bugs/old-disk-takes-followers-files-down.md) | availability | 3 | fixed |
| [old-disk-waits-for-every-follower](bugs/old-disk-waits-for-every-follower.md) | availability | 3 | fixed |
| [one-entry-opens-no-shelves](bugs/one-entry-opens-no-shelves.md) | availability | 3 | fixed |
| [one-sender-shuts-inbox](bugs/one-sender-shuts-inbox.md) | availability | 3 | open |
| [orderly-reboot-resets-download](bugs/orderly-reboot-resets-download.md) | availability | 3 | fixed |
| [outage-ends-request-to-folder](bugs/outage-ends-request-to-folder.md) | availability | 3 | fixed |
| [outage-over-a-retirement-resets](bugs/outage-over-a-retirement-resets.md) | availability | 3 | fixed |
| [outrun-outlasts-mending](bugs/outrun-outlasts-mending.md) | availability | 3 | fixed |
| [page-behind-a-form-hangs](bugs/page-behind-a-form-hangs.md) | availability | 3 | fixed |
| [patient-minter-becomes-the-arbiters](bugs/patient-minter-becomes-the-arbiters.md) | availability | 3 | open |
| [paused-reader-loses-its-hello](bugs/paused-reader-loses-its-hello.md) | availability | 3 | fixed |
| [phrase-misses-a-random-link](bugs/phrase-misses-a-random-link.md) | availability | 3 | open |
| [ping-still-due-after-flush](bugs/ping-still-due-after-flush.md) | availability | 3 | fixed |
| [proxy-turns-compression-off](bugs/proxy-turns-compression-off.md) | availability | 3 | fixed |
| [reader-asks-too-late-after-a-catch-up](bugs/reader-asks-too-late-after-a-catch-up.md) | availability | 3 | fixed |
| [reader-header-502-on-idle-connection](bugs/reader-header-502-on-idle-connection.md) | availability | 3 | fixed |
| [reader-is-refused-before-the-signpost](bugs/reader-is-refused-before-the-signpost.md) | availability | 3 | fixed |
| [rebuild-with-shorter-page-is-refused](bugs/rebuild-with-shorter-page-is-refused.md) | availability | 3 | fixed |
| [reflected-probe-passes](bugs/reflected-probe-passes.md) | availability | 3 | fixed |
| [reinstalled-routers-darken-a-small-mesh](bugs/reinstalled-routers-darken-a-small-mesh.md) | availability | 3 | fixed |
| [relay-outlasts-its-file](bugs/relay-outlasts-its-file.md) | availability | 3 | fixed |
| [reset-waits-for-a-slow-answer](bugs/reset-waits-for-a-slow-answer.md) | availability | 3 | fixed |
| [restart-resets-a-slowly-read-download](bugs/restart-resets-a-slowly-read-download.md) | availability | 3 | fixed |
| [restarted-follower-refuses-an-edit](bugs/restarted-follower-refuses-an-edit.md) | availability | 3 | open |
| [restore-skips-what-one-follower-erased](bugs/restore-skips-what-one-follower-erased.md) | availability | 3 | fixed |
| [restore-waits-for-a-share-under-the-lock](bugs/restore-waits-for-a-share-under-the-lock.md) | availability | 3 | fixed |
| [restored-directory-shuts-out-a-whole-follower](bugs/restored-directory-shuts-out-a-whole-follower.md) | availability | 3 | fixed |
| [restores-at-once-fail](bugs/restores-at-once-fail.md) | availability | 3 | fixed |
| [retired-router-keeps-deliveries](bugs/retired-router-keeps-deliveries.md) | availability | 3 | fixed |
| [retirement-ends-a-takeover-under-way](bugs/retirement-ends-a-takeover-under-way.md) | availability | 3 | fixed |
| [retirement-stops-a-takeover](bugs/retirement-stops-a-takeover.md) | availability | 3 | fixed |
| [retirement-strands-a-new-post](bugs/retirement-strands-a-new-post.md) | availability | 3 | fixed |
| [returned-follower-refuses-what-another-shows](bugs/returned-follower-refuses-what-another-shows.md) | availability | 3 | fixed |
| [revoked-reader-misses-its-reset](bugs/revoked-reader-misses-its-reset.md) | availability | 3 | fixed |
| [rival-rekeys-both-lose](bugs/rival-rekeys-both-lose.md) | availability | 3 | open |
| [room-is-counted-in-the-wrong-unit](bugs/room-is-counted-in-the-wrong-unit.md) | availability | 3 | fixed |
| [roots-keys-remove-blocks-the-member](bugs/roots-keys-remove-blocks-the-member.md) | availability | 3 | fixed |
| [sandboxed-page-loses-its-parts](bugs/sandboxed-page-loses-its-parts.md) | availability | 3 | open |
| [second-claim-resets-connections](bugs/second-claim-resets-connections.md) | availability | 3 | fixed |
| [second-edit-refuses-a-relayed-page](bugs/second-edit-refuses-a-relayed-page.md) | availability | 3 | fixed |
| [second-lost-disk-keeps-follower-stale](bugs/second-lost-disk-keeps-follower-stale.md) | availability | 3 | fixed |
| [second-outage-is-not-taken-over](bugs/second-outage-is-not-taken-over.md) | availability | 3 | fixed |
| [set-back-clock-delays-a-moved-friend](bugs/set-back-clock-delays-a-moved-friend.md) | availability | 3 | open |
| [several-ranges-are-not-taken-over](bugs/several-ranges-are-not-taken-over.md) | availability | 3 | fixed |
| [shares-outlast-a-slow-spell](bugs/shares-outlast-a-slow-spell.md) | availability | 3 | fixed |
| [shortcut-outlives-its-guard](bugs/shortcut-outlives-its-guard.md) | availability | 3 | fixed |
| [silent-file-holds-up-change-after-deletion](bugs/silent-file-holds-up-change-after-deletion.md) | availability | 3 | fixed |
| [site-aims-readers-at-a-shelf](bugs/site-aims-readers-at-a-shelf.md) | availability | 3 | fixed |
| [slow-clock-at-first-start-takes-site-down](bugs/slow-clock-at-first-start-takes-site-down.md) | availability | 3 | fixed |
| [slow-copy-starves-a-download](bugs/slow-copy-starves-a-download.md) | availability | 3 | fixed |
| [slow-holder-finishes-no-answer](bugs/slow-holder-finishes-no-answer.md) | availability | 3 | open |
| [slow-mesh-hides-first-holder](bugs/slow-mesh-hides-first-holder.md) | availability | 3 | fixed |
| [slow-program-takes-in-a-crowd](bugs/slow-program-takes-in-a-crowd.md) | availability | 3 | open |
| [slow-readers-hold-up-others](bugs/slow-readers-hold-up-others.md) | availability | 3 | fixed |
| [slow-witnesses-fail-a-rekey](bugs/slow-witnesses-fail-a-rekey.md) | availability | 3 | open |
| [stalled-disk-resets-in-place-of-503](bugs/stalled-disk-resets-in-place-of-503.md) | availability | 3 | fixed |
| [stalls-leave-a-standing-queue](bugs/stalls-leave-a-standing-queue.md) | availability | 3 | open |
| [started-follower-does-not-wait](bugs/started-follower-does-not-wait.md) | availability | 3 | fixed |
| [starved-reader-holds-back-too-much](bugs/starved-reader-holds-back-too-much.md) | availability | 3 | fixed |
| [stop-leaves-busy-feed-hanging](bugs/stop-leaves-busy-feed-hanging.md) | availability | 3 | fixed |
| [stop-leaves-event-stream-hanging](bugs/stop-leaves-event-stream-hanging.md) | availability | 3 | fixed |
| [stop-outruns-a-busy-follower](bugs/stop-outruns-a-busy-follower.md) | availability | 3 | fixed |
| [stop-takes-another-computers-port](bugs/stop-takes-another-computers-port.md) | availability | 3 | fixed |
| [stopped-holder-is-not-taken-over](bugs/stopped-holder-is-not-taken-over.md) | availability | 3 | fixed |
| [stopped-original-ignores-hand-holder](bugs/stopped-original-ignores-hand-holder.md) | availability | 3 | fixed |
| [trickle-sends-many-hellos](bugs/trickle-sends-many-hellos.md) | availability | 3 | fixed |
| [two-brief-restarts-reset-udp](bugs/two-brief-restarts-reset-udp.md) | availability | 3 | fixed |
| [udp-forward-answers-from-another-address](bugs/udp-forward-answers-from-another-address.md) | availability | 3 | fixed |
| [undone-change-takes-site-down](bugs/undone-change-takes-site-down.md) | availability | 3 | open |
| [update-storm-at-30000](bugs/update-storm-at-30000.md) | availability | 3 | not shown |
| [upgrade-on-full-disk-does-not-start](bugs/upgrade-on-full-disk-does-not-start.md) | availability | 3 | fixed |
| [upgraded-holder-leaves-readers-waiting](bugs/upgraded-holder-leaves-readers-waiting.md) | availability | 3 | fixed |
| [waits-for-a-lost-edit-add-up](bugs/waits-for-a-lost-edit-add-up.md) | availability | 3 | fixed |
| [wrong-clock-at-renewal-takes-site-down](bugs/wrong-clock-at-renewal-takes-site-down.md) | availability | 3 | fixed |
| [audit-cannot-tell-who-served-a-file](bugs/audit-cannot-tell-who-served-a-file.md) | checks | 2 | fixed |
| [audit-excuses-early-resets](bugs/audit-excuses-early-resets.md) | checks | 2 | fixed |
| [ci-leaves-out-failing-plans](bugs/ci-leaves-out-failing-plans.md) | checks | 2 | fixed |
| [dropper-test-allows-failures](bugs/dropper-test-allows-failures.md) | checks | 2 | fixed |
| [every-event-test-is-unsteady](bugs/every-event-test-is-unsteady.md) | checks | 2 | not shown |
| [promises-were-narrowed](bugs/promises-were-narrowed.md) | checks | 2 | fixed |
| [short-plan-is-unsteady](bugs/short-plan-is-unsteady.md) | checks | 2 | fixed |
| [tests-step-round-known-faults](bugs/tests-step-round-known-faults.md) | checks | 2 | fixed |
| [whole-failed-once](bugs/whole-failed-once.md) | checks | 2 | not shown |
| [audit-counts-a-stopping-friend-as-gone](bugs/audit-counts-a-stopping-friend-as-gone.md) | checks | 3 | fixed |
| [audit-forgets-a-first-holders-catch-up](bugs/audit-forgets-a-first-holders-catch-up.md) | checks | 3 | fixed |
| [audit-joins-two-releases-for-an-instant](bugs/audit-joins-two-releases-for-an-instant.md) | checks | 3 | fixed |
| [audit-misses-a-nearly-full-disk](bugs/audit-misses-a-nearly-full-disk.md) | checks | 3 | fixed |
| [audit-misses-news-that-crosses-a-split](bugs/audit-misses-news-that-crosses-a-split.md) | checks | 3 | fixed |
| [audit-stops-its-clock-when-alone](bugs/audit-stops-its-clock-when-alone.md) | checks | 3 | not shown |
| [forwards-use-up-a-tests-time](bugs/forwards-use-up-a-tests-time.md) | checks | 3 | fixed |
| [full-size-results-are-old](bugs/full-size-results-are-old.md) | checks | 3 | fixed |
| [lab-calls-a-missing-claim-a-wrong-one](bugs/lab-calls-a-missing-claim-a-wrong-one.md) | checks | 3 | fixed |
| [leak-tests-miss-small-leaks](bugs/leak-tests-miss-small-leaks.md) | checks | 3 | open |
| [monthly-cap-test-is-unsteady](bugs/monthly-cap-test-is-unsteady.md) | checks | 3 | not shown |
| [moved-packages-left-the-checks](bugs/moved-packages-left-the-checks.md) | checks | 3 | fixed |
| [old-disk-once-only-paused-a-port](bugs/old-disk-once-only-paused-a-port.md) | checks | 3 | fixed |
| [one-seed-gives-two-results](bugs/one-seed-gives-two-results.md) | checks | 3 | not shown |
| [outage-figure-was-redated](bugs/outage-figure-was-redated.md) | checks | 3 | fixed |
| [test-judges-the-moment-of-vouching](bugs/test-judges-the-moment-of-vouching.md) | checks | 3 | fixed |
| [test-restores-too-near-a-folders-end](bugs/test-restores-too-near-a-folders-end.md) | checks | 3 | fixed |
| [tests-pass-by-skipping](bugs/tests-pass-by-skipping.md) | checks | 3 | open |
| [three-lucky-pairs-fail-a-leak-test](bugs/three-lucky-pairs-fail-a-leak-test.md) | checks | 3 | fixed |

<!-- End of the list. -->
