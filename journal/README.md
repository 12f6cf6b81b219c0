# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed on the way. An entry describes the code of
its day, and is not brought up to date. For how wick works now, read [the architecture](../docs/architecture.md).

The last column says whether that code is still there. **Gone** means that it has been removed or replaced, and the entry stays for its reasons and figures.
Such an entry says so under its title too.
Where an entry speaks of a tester or a reviewer, that was a model which had not written the code. Its scripts are not in the repository.

Each bug has an entry of its own, and [the index of bugs](bug-index.md) lists them by area. [Recurring causes](recurring-causes.md) has the mistakes
that were made more than once. The folder [reports](reports) has the summaries of runs that these entries cite.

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
| [What flapping and a split cost, and why late offers wait](late-offers.md) | In use |
| [Holding routes down while the processor is late](late-pace.md) | In use, but not its two other trials |
| [A directory apart from the routes](directory.md) | In use |
| [Catching up without being flooded](catch-up.md) | **Gone.** [The directory](directory.md) replaced it |
| [A file of cells for claims](claim-store.md) | In use |
| [A price for blocks, in place of a wall](minting.md) | In use |
| [A minter who waits](patient-minting.md) | In use |
| [Owners that keep a flood going](beacon-storm.md) | **Gone.** Failures [no longer need a beacon](legs-and-junctions.md) |
| [An overload that fed itself](overload.md) | Partly gone: the rules for beacons |
| [Growing to 30,000 routers](growth.md) | Partly gone: its day keys, which [slot keys](slot-keys.md) have succeeded |
| [Time without feedback](time-without-feedback.md) | In use |
| [A friend's silence outlasts a quick restart](silence-outlasts-a-restart.md) | In use |
| [Doors open on routers that stay on](doors-that-stay-on.md) | In use |
| [Catching up again](catching-up-again.md) | In use |

## Flows and sessions

| Entry | Its code |
| --- | --- |
| [Flows are reliable byte pipes](flows-as-byte-pipes.md) | In use |
| [Sending the shortest transfer first, by announced size](shortest-first.md) | In use |
| [The order of downloads, and a way round crowded friends](due-downloads.md) | **Gone.** Short downloads waited for long ones |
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
| [A page in one round trip](one-round-trip.md) | Partly gone: [the common pass](common-pass.md) replaced day keys |
| [The common pass](common-pass.md) | In use |
| [Locking an answer that leaves before its link has come](locked-answers.md) | In use |
| [Slot keys under a lock that friends keep](slot-keys.md) | In use |
| [The gate for slot keys](slot-keys-gate.md) | In use |
| [Friends store the locks that they keep](lost-locks.md) | In use |
| [Admission: one window at each end of a leg](admission.md) | In use |
| [Which late page goes first](late-pages.md) | In use |
| [Shelves: serving a crowd from a home line](shelves.md) | **Gone.** [The depot](depot.md) replaced them |
| [A depot at the guard](depot.md) | In use |
| [Copies of a depot at the heralds](copies-at-heralds.md) | In use |
| [A wide leg](wide-leg.md) | In use |
| [Shelves and large folders: lesser finds](shelves-lesser-finds.md) | Partly gone: its shelves, which [the depot](depot.md) replaced |
| [A stream is a pipe and one of two halves](parts-of-a-stream.md) | In use |
| [Members and the simulator follow one rule for a takeover](one-rule-for-takeovers.md) | In use |
| [Time that is lost outside the mesh](outside-the-mesh.md) | In use |
| [A page's parts come along](parts-come-along.md) | In use |
| [Each way in, beside a direct visit](ways-in.md) | In use |
| [Doors say that a site is long away](long-away.md) | In use |

## Legs, and routers that drop

| Entry | Its code |
| --- | --- |
| [One probe, one junction and one team in place of `hide`](legs-and-junctions.md) | Partly gone: [only the reader retries](only-the-reader-retries.md) now, and [polls](polls.md) replaced self-tests |
| [Only the reader retries](only-the-reader-retries.md) | In use |
| [Readers who wait for a dead owner](dead-owners.md) | In use |
| [One guard for a busy site, and what that costs](crowded-sites.md) | Partly gone: `--all-guards`, which [a wide leg](wide-leg.md) replaced |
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
| [The leak studies of 0.5](leaks-0.5.md) | A record of 0.5 |
| [The leak studies of 0.6](leaks-0.6.md) | A record of 0.6 |
| [The leak studies of 0.7](leaks-0.7.md) | In use |
| [Observers who leave their links out of their metrics](undercutting.md) | In use |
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
| [Edits that no second router has copied yet](uncopied-edits.md) | Partly gone: a follower shows [whole editions](whole-editions.md) |
| [Publishing a change](publishing-a-change.md) | In use |
| [Arbiters for second routers](arbiters.md) | Partly gone: [arbiters now answer](arbiters-that-answer.md), and routes prove nothing |
| [Arbiters, tested by another](arbiters-tested.md) | A record of 0.7 |
| [Second routers as a state machine, and its model](replica-model.md) | In use |
| [A backup is never replaced](backups-are-never-replaced.md) | In use |
| [Saved means that a friend has it](saved-at-a-friend.md) | In use |
| [A router that has not caught up commits to nothing](unchecked-routers.md) | In use |
| [Testing sealed copies with receipts](testing-saved-at-a-friend.md) | A record of 0.7 |
| [History by evidence](history-by-evidence.md) | Partly gone: [receipts](erasures-by-receipt.md) replaced its erasures |
| [An independent test of histories](history-tested.md) | A record of 0.7 |
| [The door of an old disk](doors-of-old-disks.md) | Partly gone: the new door, which lost |
| [Arbiters that answer](arbiters-that-answer.md) | In use |
| [Vouching without a wait](vouching.md) | In use |
| [A follower shows one whole edition](whole-editions.md) | In use |
| [Why a follower copied more slowly than a reader read](quick-copies.md) | In use |
| [Erasures by receipt](erasures-by-receipt.md) | In use |
| [On an old disk, any difference shuts](any-difference-shuts.md) | In use |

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
| [0.7.0's targets, with real routers on one machine](one-machine-0.7.md) | Measured |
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
| [A new member's trial, and what was not built](a-new-members-trial.md) | In use |
| [A site that exists already](a-site-that-exists.md) | In use |
| [Pages from Word and OpenDocument files](pages-from-documents.md) | In use |
| [Heads as they come](heads-as-they-come.md) | In use |
| [An independent test of aliases, longer links and the home page](test-of-aliases-links-and-buttons.md) | A record of 0.7 |
| [Pages that keep their words](pages-that-keep-their-words.md) | In use |
| [Names in files that no pattern knew](names-in-files.md) | In use |
| [A site's own link in its files](own-links.md) | In use |

## The lab, tests and whole runs

| Entry | Its code |
| --- | --- |
| [One result on any number of cores, with every state checked for loops](simulator.md) | In use |
| [Shaping five million packets a second](lab-shaper.md) | In use |
| [Measuring routers, and not the lab's machines](lab-machines.md) | In use |
| [Explaining a slow fetch without tracing it](explanations.md) | In use |
| [Which test needs each mechanism](mechanism-tests.md) | In use |
| [Tests that failed now and then](unsteady-tests.md) | In use |
| [Seeds for tests of whole routers](seeds.md) | In use |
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
| [Changed checks since 0.7.0](changed-checks.md) | A record |
| [Timing 0.3 beside earlier releases](beside-earlier-releases.md) | A record of 0.3 |
| [Limits that break no promise](limits.md) | In use |
| [The runs before 0.4.0](release-0.4.md) | A record of 0.4 |
| [What the fixes of 0.4 cost in speed](cost-of-0.4.md) | A record of 0.4 |
| [Checks that share the cores](quick-checks.md) | In use |
| [A lab that is true to members' homes](members-homes.md) | In use |
| [A router measures its uplink](measured-uplinks.md) | In use |
| [Tolls: spreading routes without counting traffic](tolls.md) | In use |
| [A review of the checks that changed after 0.6.0](checks-reviewed.md) | A record of 0.7 |
| [An independent check of 0.7](check-of-0.7.md) | A record of 0.7 |
| [A second check of 0.7](second-check-of-0.7.md) | A record of 0.7 |
| [Three independent tests of the fixes since 0.7.0](check-after-0.7.md) | A record |
| [Beside Tor](beside-tor.md) | In use |
| [An independent test of the one round trip](round-trip-lesser-finds.md) | Partly gone: the day keys that it tests |
| [Lesser finds in the writer's features](writers-features-lesser-finds.md) | In use |
| [The audit of the features of 0.5](audit-0.5.md) | Partly gone: its checks of shelves |
| [What the slowest pages wait for](what-the-tail-is.md) | In use |
| [The release at full size](full-size-0.5.md) | A record of 0.5 |
| [Where the time goes](where-the-time-goes.md) | In use |
| [Release 0.7.0 at full size](full-size-0.7.md) | In use |
| [The main job at full size, after 0.7.0](full-size-0.8.md) | In use |
| [Pages that wait for another friend's downloads](shared-uplinks.md) | **Gone.** [One pacer](one-pacer.md) replaced it |
| [One pacer for all of a router's tunnels](one-pacer.md) | In use |
| [Full legs](full-legs.md) | In use |
| [Legs that go round narrow routers](wide-doors.md) | **Gone.** It named more owners and readers |
| [Tolls, shared uplinks and depots, measured together](width-together.md) | In use |
| [Upgrading to 0.5](upgrading-to-0.5.md) | In use |
| [Fault scripts, hostile trials and fuzzing before 0.5](fault-runs-0.5.md) | A record of 0.5 |
| [Taking back weaker promises](stronger-promises.md) | In use |
| [Notes of earlier releases](early-releases.md) | A record of 0.1 to 0.7 |
