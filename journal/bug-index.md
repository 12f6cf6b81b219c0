# Bugs by area

Each bug has an entry that says who found it, how it showed, its cause, its fix and its test. Open bugs come first in each area, and rank 1 is the worst.
A *limit* is what no known design removes. A bug that is *not shown* did not appear when it was tried. A *closed* report was explained by another entry,
or cannot be followed up.

A bug's area is that of the package that tests it. If only whole routers test it, its name decides. So look in the neighbouring areas too.

<!-- From journal/bugs, by "go test ./internal/harness/knownbug -update". -->

- [The lab, the audit and the tests](#the-lab-the-audit-and-the-tests)
- [Histories, copies and news](#histories-copies-and-news)
- [Inboxes](#inboxes)
- [Second routers](#second-routers)
- [Keys, backups and old disks](#keys-backups-and-old-disks)
- [Published folders](#published-folders)
- [Browsers and the home page](#browsers-and-the-home-page)
- [Programs and the web layer](#programs-and-the-web-layer)
- [Routes, sessions and hiding](#routes-sessions-and-hiding)
- [Tunnels and home networks](#tunnels-and-home-networks)
- [Commands and the running router](#commands-and-the-running-router)
- [Others](#others)

## The lab, the audit and the tests

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [droppers-still-cost-pages](bugs/droppers-still-cost-pages.md) | open | availability | 3 |
| [minted-doors-hold-up-a-young-mesh](bugs/minted-doors-hold-up-a-young-mesh.md) | open | availability | 3 |
| [tests-pass-by-skipping](bugs/tests-pass-by-skipping.md) | open | checks | 3 |
| [every-event-test-is-unsteady](bugs/every-event-test-is-unsteady.md) | not shown | checks | 2 |
| [whole-failed-once](bugs/whole-failed-once.md) | not shown | checks | 2 |
| [audit-stops-its-clock-when-alone](bugs/audit-stops-its-clock-when-alone.md) | not shown | checks | 3 |
| [monthly-cap-test-is-unsteady](bugs/monthly-cap-test-is-unsteady.md) | not shown | checks | 3 |
| [refused-audits-untraced](bugs/refused-audits-untraced.md) | not shown | checks | 3 |
| [audit-wants-a-reset-after-the-return](bugs/audit-wants-a-reset-after-the-return.md) | fixed | checks | 1 |
| [audit-cannot-tell-who-served-a-file](bugs/audit-cannot-tell-who-served-a-file.md) | fixed | checks | 2 |
| [audit-excuses-early-resets](bugs/audit-excuses-early-resets.md) | fixed | checks | 2 |
| [audit-excuses](bugs/audit-excuses.md) | fixed | checks | 2 |
| [audit-forgets-to-resume-after-a-stop](bugs/audit-forgets-to-resume-after-a-stop.md) | fixed | checks | 2 |
| [audit-owes-a-reading-to-a-stopped-follower](bugs/audit-owes-a-reading-to-a-stopped-follower.md) | fixed | checks | 2 |
| [audit-takes-a-later-deletion-for-a-copy](bugs/audit-takes-a-later-deletion-for-a-copy.md) | fixed | checks | 2 |
| [ci-leaves-out-failing-plans](bugs/ci-leaves-out-failing-plans.md) | fixed | checks | 2 |
| [dropper-test-allows-failures](bugs/dropper-test-allows-failures.md) | fixed | checks | 2 |
| [joins-in-two-tests-crash-them-all](bugs/joins-in-two-tests-crash-them-all.md) | fixed | checks | 2 |
| [more-unsteady-tests](bugs/more-unsteady-tests.md) | fixed | checks | 2 |
| [promises-were-narrowed](bugs/promises-were-narrowed.md) | fixed | checks | 2 |
| [short-plan-is-unsteady](bugs/short-plan-is-unsteady.md) | fixed | checks | 2 |
| [weaker-tests](bugs/weaker-tests.md) | fixed | checks | 2 |
| [audit-counts-a-stopping-friend-as-gone](bugs/audit-counts-a-stopping-friend-as-gone.md) | fixed | checks | 3 |
| [audit-forgets-a-first-holders-catch-up](bugs/audit-forgets-a-first-holders-catch-up.md) | fixed | checks | 3 |
| [audit-joins-two-releases-for-an-instant](bugs/audit-joins-two-releases-for-an-instant.md) | fixed | checks | 3 |
| [audit-misses-a-nearly-full-disk](bugs/audit-misses-a-nearly-full-disk.md) | fixed | checks | 3 |
| [audit-misses-news-that-crosses-a-split](bugs/audit-misses-news-that-crosses-a-split.md) | fixed | checks | 3 |
| [forwards-use-up-a-tests-time](bugs/forwards-use-up-a-tests-time.md) | fixed | checks | 3 |
| [lab-calls-a-missing-claim-a-wrong-one](bugs/lab-calls-a-missing-claim-a-wrong-one.md) | fixed | checks | 3 |
| [moved-packages-left-the-checks](bugs/moved-packages-left-the-checks.md) | fixed | checks | 3 |
| [outage-figure-was-redated](bugs/outage-figure-was-redated.md) | fixed | checks | 3 |
| [test-restores-too-near-a-folders-end](bugs/test-restores-too-near-a-folders-end.md) | fixed | checks | 3 |
| [three-lucky-pairs-fail-a-leak-test](bugs/three-lucky-pairs-fail-a-leak-test.md) | fixed | checks | 3 |

## Histories, copies and news

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [erasure-takes-an-earlier-names-text](bugs/erasure-takes-an-earlier-names-text.md) | open | lost data | 2 |
| [bins-stay-readable](bugs/bins-stay-readable.md) | open | exposure | 3 |
| [regained-erasure-after-many-changes](bugs/regained-erasure-after-many-changes.md) | open | exposure | 3 |
| [full-follower-waits-for-consent](bugs/full-follower-waits-for-consent.md) | open | availability | 3 |
| [case-rename-deletes-file](bugs/case-rename-deletes-file.md) | fixed | lost data | 1 |
| [erasure-hands-a-text-to-a-doomed-name](bugs/erasure-hands-a-text-to-a-doomed-name.md) | fixed | lost data | 1 |
| [erasure-takes-a-later-accident](bugs/erasure-takes-a-later-accident.md) | fixed | lost data | 1 |
| [erasure-takes-a-text-that-it-says-stays](bugs/erasure-takes-a-text-that-it-says-stays.md) | fixed | lost data | 1 |
| [erasure-takes-another-file](bugs/erasure-takes-another-file.md) | fixed | lost data | 1 |
| [fast-clock-hastens-an-erasure](bugs/fast-clock-hastens-an-erasure.md) | fixed | lost data | 1 |
| [mending-ends-before-older-files-are-replaced](bugs/mending-ends-before-older-files-are-replaced.md) | fixed | lost data | 1 |
| [mirror-bins-a-file-that-it-says-it-kept](bugs/mirror-bins-a-file-that-it-says-it-kept.md) | fixed | lost data | 1 |
| [mirror-writes-through-short-names](bugs/mirror-writes-through-short-names.md) | fixed | lost data | 1 |
| [new-router-sets-mirror-back](bugs/new-router-sets-mirror-back.md) | fixed | lost data | 1 |
| [old-disk-after-an-edit](bugs/old-disk-after-an-edit.md) | fixed | lost data | 1 |
| [partial-disk-loss-passes-for-deletions](bugs/partial-disk-loss-passes-for-deletions.md) | fixed | lost data | 1 |
| [partial-restore-passes-for-edit](bugs/partial-restore-passes-for-edit.md) | fixed | lost data | 1 |
| [rename-deletes-followers-copy](bugs/rename-deletes-followers-copy.md) | fixed | lost data | 1 |
| [reused-copy-opens-to-an-inbox](bugs/reused-copy-opens-to-an-inbox.md) | fixed | lost data | 1 |
| [second-rekey-stops-no-erasure](bugs/second-rekey-stops-no-erasure.md) | fixed | lost data | 1 |
| [slow-clock-empties-the-bin](bugs/slow-clock-empties-the-bin.md) | fixed | lost data | 1 |
| [takeover-confirms-anothers-losses](bugs/takeover-confirms-anothers-losses.md) | fixed | lost data | 1 |
| [erasure-of-all-takes-later-versions](bugs/erasure-of-all-takes-later-versions.md) | fixed | lost data | 2 |
| [fast-clock-at-upgrade-empties-the-bin](bugs/fast-clock-at-upgrade-empties-the-bin.md) | fixed | lost data | 2 |
| [full-disk-empties-the-bin](bugs/full-disk-empties-the-bin.md) | fixed | lost data | 2 |
| [lone-loss-passes-for-a-change](bugs/lone-loss-passes-for-a-change.md) | fixed | lost data | 2 |
| [old-disk-revives-a-cancelled-erasure](bugs/old-disk-revives-a-cancelled-erasure.md) | fixed | lost data | 2 |
| [rekey-all-leaves-an-erasure](bugs/rekey-all-leaves-an-erasure.md) | fixed | lost data | 2 |
| [retired-routers-erasure-cannot-be-stopped](bugs/retired-routers-erasure-cannot-be-stopped.md) | fixed | lost data | 2 |
| [sealed-renamed-file-shares-its-bytes](bugs/sealed-renamed-file-shares-its-bytes.md) | fixed | lost data | 2 |
| [sealed-version-is-filled-with-nothing](bugs/sealed-version-is-filled-with-nothing.md) | fixed | lost data | 2 |
| [busy-file-loses-versions](bugs/busy-file-loses-versions.md) | fixed | lost data | 3 |
| [overwritten-file-passes-for-an-edit](bugs/overwritten-file-passes-for-an-edit.md) | fixed | lost data | 3 |
| [slow-clock-hastens-an-erasure](bugs/slow-clock-hastens-an-erasure.md) | fixed | lost data | 3 |
| [erasure-by-path-reaches-one-site](bugs/erasure-by-path-reaches-one-site.md) | fixed | exposure | 1 |
| [erasure-leaves-the-text-under-a-links-name](bugs/erasure-leaves-the-text-under-a-links-name.md) | fixed | exposure | 1 |
| [erasure-misses-a-file-that-is-saved-twice](bugs/erasure-misses-a-file-that-is-saved-twice.md) | fixed | exposure | 1 |
| [erasure-skips-an-unplugged-disk](bugs/erasure-skips-an-unplugged-disk.md) | fixed | exposure | 1 |
| [reinvited-router-drops-its-erasures](bugs/reinvited-router-drops-its-erasures.md) | fixed | exposure | 1 |
| [repeated-erasure-misses-some-versions](bugs/repeated-erasure-misses-some-versions.md) | fixed | exposure | 1 |
| [reused-copy-gives-away-another-history](bugs/reused-copy-gives-away-another-history.md) | fixed | exposure | 1 |
| [cancel-hits-another-folders-erasure](bugs/cancel-hits-another-folders-erasure.md) | fixed | exposure | 2 |
| [erasing-now-leaves-a-staged-version](bugs/erasing-now-leaves-a-staged-version.md) | fixed | exposure | 2 |
| [erasure-misses-a-folders-former-copy](bugs/erasure-misses-a-folders-former-copy.md) | fixed | exposure | 2 |
| [erasure-misses-an-edit-before-a-move](bugs/erasure-misses-an-edit-before-a-move.md) | fixed | exposure | 2 |
| [erasure-misses-an-heirs-other-bin](bugs/erasure-misses-an-heirs-other-bin.md) | fixed | exposure | 2 |
| [erasure-misses-the-former-copy](bugs/erasure-misses-the-former-copy.md) | fixed | exposure | 2 |
| [erasure-reaches-one-port-of-a-folder](bugs/erasure-reaches-one-port-of-a-folder.md) | fixed | exposure | 2 |
| [fast-clock-hides-from-an-erasure](bugs/fast-clock-hides-from-an-erasure.md) | fixed | exposure | 2 |
| [forgetting-a-site-drops-its-erasure](bugs/forgetting-a-site-drops-its-erasure.md) | fixed | exposure | 2 |
| [former-bin-outlasts-erasures](bugs/former-bin-outlasts-erasures.md) | fixed | exposure | 2 |
| [full-disk-erasure-leaves-the-text](bugs/full-disk-erasure-leaves-the-text.md) | fixed | exposure | 2 |
| [killed-follower-disowns-withdrawn-files](bugs/killed-follower-disowns-withdrawn-files.md) | fixed | exposure | 2 |
| [moved-copy-drops-an-erasure](bugs/moved-copy-drops-an-erasure.md) | fixed | exposure | 2 |
| [old-first-router-drops-an-undelivered-erasure](bugs/old-first-router-drops-an-undelivered-erasure.md) | fixed | exposure | 2 |
| [one-members-cancel-stops-all-erasures](bugs/one-members-cancel-stops-all-erasures.md) | fixed | exposure | 2 |
| [publishing-a-parent-gives-out-a-mirror](bugs/publishing-a-parent-gives-out-a-mirror.md) | fixed | exposure | 2 |
| [regained-erasure-spares-some-versions](bugs/regained-erasure-spares-some-versions.md) | fixed | exposure | 2 |
| [rekey-drops-an-undelivered-erasure](bugs/rekey-drops-an-undelivered-erasure.md) | fixed | exposure | 2 |
| [repeated-erasure-misses-a-moved-folder](bugs/repeated-erasure-misses-a-moved-folder.md) | fixed | exposure | 2 |
| [republishing-spares-an-erased-text](bugs/republishing-spares-an-erased-text.md) | fixed | exposure | 2 |
| [retirement-cancels-an-erasure](bugs/retirement-cancels-an-erasure.md) | fixed | exposure | 2 |
| [taken-over-bin-never-expires](bugs/taken-over-bin-never-expires.md) | fixed | exposure | 2 |
| [takeover-strands-the-bin](bugs/takeover-strands-the-bin.md) | fixed | exposure | 2 |
| [unlisting-cancels-an-erasure](bugs/unlisting-cancels-an-erasure.md) | fixed | exposure | 2 |
| [unpublished-site-cannot-be-erased](bugs/unpublished-site-cannot-be-erased.md) | fixed | exposure | 2 |
| [upgrade-brings-back-erased-name](bugs/upgrade-brings-back-erased-name.md) | fixed | exposure | 2 |
| [bin-is-never-emptied-after-unpublish](bugs/bin-is-never-emptied-after-unpublish.md) | fixed | exposure | 3 |
| [erasure-passes-over-the-folders-own-bin](bugs/erasure-passes-over-the-folders-own-bin.md) | fixed | exposure | 3 |
| [old-disk-forgets-an-erasure](bugs/old-disk-forgets-an-erasure.md) | fixed | exposure | 3 |
| [power-cut-mirror-keeps-withdrawn-files](bugs/power-cut-mirror-keeps-withdrawn-files.md) | fixed | exposure | 3 |
| [record-keeps-erased-names](bugs/record-keeps-erased-names.md) | fixed | exposure | 3 |
| [retired-follower-erases-nothing](bugs/retired-follower-erases-nothing.md) | fixed | exposure | 3 |
| [stopped-erasure-keeps-its-text-unsealed](bugs/stopped-erasure-keeps-its-text-unsealed.md) | fixed | exposure | 3 |
| [unpublished-erasure-waits-for-an-hour-up](bugs/unpublished-erasure-waits-for-an-hour-up.md) | fixed | exposure | 3 |
| [crash-after-join-forgets-a-lapse](bugs/crash-after-join-forgets-a-lapse.md) | fixed | wrong answer | 1 |
| [erasure-misses-a-doubted-deletion](bugs/erasure-misses-a-doubted-deletion.md) | fixed | wrong answer | 1 |
| [erasure-misses-a-folders-other-port](bugs/erasure-misses-a-folders-other-port.md) | fixed | wrong answer | 1 |
| [false-messages](bugs/false-messages.md) | fixed | wrong answer | 1 |
| [feeds-hide-new-posts](bugs/feeds-hide-new-posts.md) | fixed | wrong answer | 1 |
| [follower-never-repairs-damage](bugs/follower-never-repairs-damage.md) | fixed | wrong answer | 1 |
| [idle-copy-restores-a-replaced-file](bugs/idle-copy-restores-a-replaced-file.md) | fixed | wrong answer | 1 |
| [japanese-feed-is-called-damaged](bugs/japanese-feed-is-called-damaged.md) | fixed | wrong answer | 1 |
| [killed-follower-restores-without-a-file](bugs/killed-follower-restores-without-a-file.md) | fixed | wrong answer | 1 |
| [latin-feed-brings-no-news](bugs/latin-feed-brings-no-news.md) | fixed | wrong answer | 1 |
| [mark-as-read-hides-unseen-news](bugs/mark-as-read-hides-unseen-news.md) | fixed | wrong answer | 1 |
| [mirror-complete-behind-symlink](bugs/mirror-complete-behind-symlink.md) | fixed | wrong answer | 1 |
| [mirror-lends-a-false-history](bugs/mirror-lends-a-false-history.md) | fixed | wrong answer | 1 |
| [moved-copy-disowns-its-history](bugs/moved-copy-disowns-its-history.md) | fixed | wrong answer | 1 |
| [new-port-inherits-a-history](bugs/new-port-inherits-a-history.md) | fixed | wrong answer | 1 |
| [old-disk-freezes-mirrors](bugs/old-disk-freezes-mirrors.md) | fixed | wrong answer | 1 |
| [old-follower-misses-changing-page](bugs/old-follower-misses-changing-page.md) | fixed | wrong answer | 1 |
| [restore-forgets-what-a-diskless-follower-missed](bugs/restore-forgets-what-a-diskless-follower-missed.md) | fixed | wrong answer | 1 |
| [restore-misses-a-version-across-a-restart](bugs/restore-misses-a-version-across-a-restart.md) | fixed | wrong answer | 1 |
| [restore-only-overwrites-another-folder](bugs/restore-only-overwrites-another-folder.md) | fixed | wrong answer | 1 |
| [restore-passes-over-undone-changes](bugs/restore-passes-over-undone-changes.md) | fixed | wrong answer | 1 |
| [restore-succeeds-without-files](bugs/restore-succeeds-without-files.md) | fixed | wrong answer | 1 |
| [restoring-one-file-takes-down-a-linked-folder](bugs/restoring-one-file-takes-down-a-linked-folder.md) | fixed | wrong answer | 1 |
| [shrunk-file-stays-in-doubt](bugs/shrunk-file-stays-in-doubt.md) | fixed | wrong answer | 1 |
| [upgrade-hides-a-gap-in-history](bugs/upgrade-hides-a-gap-in-history.md) | fixed | wrong answer | 1 |
| [verify-leaves-damage](bugs/verify-leaves-damage.md) | fixed | wrong answer | 1 |
| [cut-ledger-passes-for-whole](bugs/cut-ledger-passes-for-whole.md) | fixed | wrong answer | 2 |
| [feed-entries-go-astray-2](bugs/feed-entries-go-astray-2.md) | fixed | wrong answer | 2 |
| [feed-entries-go-astray](bugs/feed-entries-go-astray.md) | fixed | wrong answer | 2 |
| [feed-titles-are-misread](bugs/feed-titles-are-misread.md) | fixed | wrong answer | 2 |
| [history-misdated](bugs/history-misdated.md) | fixed | wrong answer | 2 |
| [refused-erasure-happens](bugs/refused-erasure-happens.md) | fixed | wrong answer | 2 |
| [unread-ledger-restores-part-of-a-site](bugs/unread-ledger-restores-part-of-a-site.md) | fixed | wrong answer | 2 |
| [wrong-clock-misdates-history](bugs/wrong-clock-misdates-history.md) | fixed | wrong answer | 2 |
| [erasure-is-not-kept-for-the-only-keeper](bugs/erasure-is-not-kept-for-the-only-keeper.md) | fixed | wrong answer | 3 |
| [erasure-leaves-what-a-moved-folder-had](bugs/erasure-leaves-what-a-moved-folder-had.md) | fixed | wrong answer | 3 |
| [feed-behind-a-forwarding-page-is-missed](bugs/feed-behind-a-forwarding-page-is-missed.md) | fixed | wrong answer | 3 |
| [followed-site-in-old-encoding](bugs/followed-site-in-old-encoding.md) | fixed | wrong answer | 3 |
| [history-is-seconds-off](bugs/history-is-seconds-off.md) | fixed | wrong answer | 3 |
| [mending-replaces-links](bugs/mending-replaces-links.md) | fixed | wrong answer | 3 |
| [mending-undoes-an-edit](bugs/mending-undoes-an-edit.md) | fixed | wrong answer | 3 |
| [mirror-fails-when-folder-becomes-file](bugs/mirror-fails-when-folder-becomes-file.md) | fixed | wrong answer | 3 |
| [mirror-leaves-old-disk-with-deleted-page](bugs/mirror-leaves-old-disk-with-deleted-page.md) | fixed | wrong answer | 3 |
| [mirroring-a-part-wipes-the-record](bugs/mirroring-a-part-wipes-the-record.md) | fixed | wrong answer | 3 |
| [nested-item-splits-a-feeds-entry](bugs/nested-item-splits-a-feeds-entry.md) | fixed | wrong answer | 3 |
| [small-wrong-messages](bugs/small-wrong-messages.md) | fixed | wrong answer | 3 |
| [feed-fills-the-readers-memory](bugs/feed-fills-the-readers-memory.md) | fixed | crash or hang | 2 |
| [clock-off-by-seconds-wipes-the-evidence](bugs/clock-off-by-seconds-wipes-the-evidence.md) | fixed | availability | 2 |
| [follower-stalls-after-disk-was-full](bugs/follower-stalls-after-disk-was-full.md) | fixed | availability | 2 |
| [full-follower-never-deletes](bugs/full-follower-never-deletes.md) | fixed | availability | 2 |
| [bin-uses-up-inodes](bugs/bin-uses-up-inodes.md) | fixed | availability | 3 |
| [empty-file-lets-a-stalled-one-hold-up-changes](bugs/empty-file-lets-a-stalled-one-hold-up-changes.md) | fixed | availability | 3 |
| [follower-stays-stale-after-mending](bugs/follower-stays-stale-after-mending.md) | fixed | availability | 3 |
| [history-begins-late](bugs/history-begins-late.md) | fixed | availability | 3 |
| [mending-a-second-disk-freezes-site](bugs/mending-a-second-disk-freezes-site.md) | fixed | availability | 3 |
| [mirror-fails-when-edited-folder-becomes-file](bugs/mirror-fails-when-edited-folder-becomes-file.md) | fixed | availability | 3 |
| [restore-skips-what-one-follower-erased](bugs/restore-skips-what-one-follower-erased.md) | fixed | availability | 3 |
| [restores-at-once-fail](bugs/restores-at-once-fail.md) | fixed | availability | 3 |
| [second-lost-disk-keeps-follower-stale](bugs/second-lost-disk-keeps-follower-stale.md) | fixed | availability | 3 |
| [silent-file-holds-up-change-after-deletion](bugs/silent-file-holds-up-change-after-deletion.md) | fixed | availability | 3 |
| [fuzzing-takes-a-slow-disk-for-a-hang](bugs/fuzzing-takes-a-slow-disk-for-a-hang.md) | fixed | checks | 3 |
| [mirror-stops-after-a-recovery](bugs/mirror-stops-after-a-recovery.md) | closed | availability | 3 |

## Inboxes

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [second-router-can-drop-deliveries](bugs/second-router-can-drop-deliveries.md) | open | lost data | 2 |
| [full-inbox-shows-which-router-answers](bugs/full-inbox-shows-which-router-answers.md) | open | exposure | 3 |
| [inbox-form-in-another-browser](bugs/inbox-form-in-another-browser.md) | open | exposure | 3 |
| [one-sender-shuts-inbox](bugs/one-sender-shuts-inbox.md) | open | availability | 3 |
| [large-inbox-is-slow](bugs/large-inbox-is-slow.md) | not shown | availability | 3 |
| [cancel-misreads-a-local-path](bugs/cancel-misreads-a-local-path.md) | fixed | lost data | 1 |
| [cancel-misses-an-order-from-before-a-move](bugs/cancel-misses-an-order-from-before-a-move.md) | fixed | lost data | 1 |
| [cancel-misses-an-unpublished-folder](bugs/cancel-misses-an-unpublished-folder.md) | fixed | lost data | 1 |
| [forgotten-inbox-swallows-deliveries](bugs/forgotten-inbox-swallows-deliveries.md) | fixed | lost data | 1 |
| [lower-limit-strands-retired-deliveries](bugs/lower-limit-strands-retired-deliveries.md) | fixed | lost data | 1 |
| [moved-inbox-strands-retired-deliveries](bugs/moved-inbox-strands-retired-deliveries.md) | fixed | lost data | 1 |
| [other-inbox-spends-kept-deliveries](bugs/other-inbox-spends-kept-deliveries.md) | fixed | lost data | 1 |
| [restored-inbox-misses-deliveries](bugs/restored-inbox-misses-deliveries.md) | fixed | lost data | 1 |
| [unlisting-strands-deliveries](bugs/unlisting-strands-deliveries.md) | fixed | lost data | 1 |
| [cancel-misses-an-order-that-is-yet-to-be-taken](bugs/cancel-misses-an-order-that-is-yet-to-be-taken.md) | fixed | lost data | 2 |
| [deliveries-are-left-without-a-word](bugs/deliveries-are-left-without-a-word.md) | fixed | lost data | 2 |
| [giving-up-hides-waiting-deliveries](bugs/giving-up-hides-waiting-deliveries.md) | fixed | lost data | 2 |
| [packaged-inbox-delivers-into-the-trash](bugs/packaged-inbox-delivers-into-the-trash.md) | fixed | lost data | 2 |
| [cancelled-file-goes-on-being-sent](bugs/cancelled-file-goes-on-being-sent.md) | fixed | exposure | 1 |
| [closed-inbox-is-published](bugs/closed-inbox-is-published.md) | fixed | exposure | 1 |
| [page-keeps-a-name-in-another-spelling](bugs/page-keeps-a-name-in-another-spelling.md) | fixed | exposure | 1 |
| [page-keeps-a-short-name](bugs/page-keeps-a-short-name.md) | fixed | exposure | 1 |
| [page-shows-blacked-out-words](bugs/page-shows-blacked-out-words.md) | fixed | exposure | 1 |
| [cancelled-file-is-delivered](bugs/cancelled-file-is-delivered.md) | fixed | exposure | 2 |
| [old-disk-sends-cancelled-file](bugs/old-disk-sends-cancelled-file.md) | fixed | exposure | 2 |
| [page-uncovers-overtyped-words](bugs/page-uncovers-overtyped-words.md) | fixed | exposure | 2 |
| [sent-file-stays-in-the-directory](bugs/sent-file-stays-in-the-directory.md) | fixed | exposure | 2 |
| [closed-inbox-is-retried-at-full-pace](bugs/closed-inbox-is-retried-at-full-pace.md) | fixed | exposure | 3 |
| [inbox-shows-which-router-answers](bugs/inbox-shows-which-router-answers.md) | fixed | exposure | 3 |
| [manuscript-folder-names-its-author](bugs/manuscript-folder-names-its-author.md) | fixed | exposure | 3 |
| [forwarded-delivery-passes-for-received](bugs/forwarded-delivery-passes-for-received.md) | fixed | wrong answer | 1 |
| [moved-inbox-gets-files-twice](bugs/moved-inbox-gets-files-twice.md) | fixed | wrong answer | 1 |
| [page-breaks-typed-addresses](bugs/page-breaks-typed-addresses.md) | fixed | wrong answer | 1 |
| [page-drops-fields-without-a-word](bugs/page-drops-fields-without-a-word.md) | fixed | wrong answer | 1 |
| [page-moves-table-cells](bugs/page-moves-table-cells.md) | fixed | wrong answer | 1 |
| [page-renumbers-lists](bugs/page-renumbers-lists.md) | fixed | wrong answer | 1 |
| [page-turns-symbols-into-letters](bugs/page-turns-symbols-into-letters.md) | fixed | wrong answer | 1 |
| [recovered-inbox-gets-old-files-as-new](bugs/recovered-inbox-gets-old-files-as-new.md) | fixed | wrong answer | 1 |
| [manuscript-page-changes-figures](bugs/manuscript-page-changes-figures.md) | fixed | wrong answer | 2 |
| [page-cuts-words-for-a-name](bugs/page-cuts-words-for-a-name.md) | fixed | wrong answer | 2 |
| [page-splits-joined-paragraphs](bugs/page-splits-joined-paragraphs.md) | fixed | wrong answer | 2 |
| [a-file-is-delivered-twice](bugs/a-file-is-delivered-twice.md) | fixed | wrong answer | 3 |
| [last-collected-file-passes-for-new](bugs/last-collected-file-passes-for-new.md) | fixed | wrong answer | 3 |
| [send-after-a-week-makes-a-second-copy](bugs/send-after-a-week-makes-a-second-copy.md) | fixed | wrong answer | 3 |
| [retirement-collects-nothing](bugs/retirement-collects-nothing.md) | fixed | availability | 1 |
| [moved-inbox-silences-second-router](bugs/moved-inbox-silences-second-router.md) | fixed | availability | 2 |
| [one-second-router-shuts-the-inbox](bugs/one-second-router-shuts-the-inbox.md) | fixed | availability | 2 |
| [refused-file-waits-for-weeks](bugs/refused-file-waits-for-weeks.md) | fixed | availability | 2 |
| [reopened-inbox-shuts-second-router](bugs/reopened-inbox-shuts-second-router.md) | fixed | availability | 2 |
| [collection-is-slow](bugs/collection-is-slow.md) | fixed | availability | 3 |
| [full-disk-refuses-without-a-word](bugs/full-disk-refuses-without-a-word.md) | fixed | availability | 3 |
| [hung-disk-stops-an-inbox-on-another](bugs/hung-disk-stops-an-inbox-on-another.md) | fixed | availability | 3 |
| [page-is-held-back-for-its-own-gap](bugs/page-is-held-back-for-its-own-gap.md) | fixed | availability | 3 |
| [retired-router-keeps-deliveries](bugs/retired-router-keeps-deliveries.md) | fixed | availability | 3 |

## Second routers

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [readers-see-a-holder-go-off](bugs/readers-see-a-holder-go-off.md) | open | exposure | 2 |
| [lying-arbiter-frees-a-follower](bugs/lying-arbiter-frees-a-follower.md) | open | wrong answer | 2 |
| [old-disk-in-a-split-passes-for-a-restart](bugs/old-disk-in-a-split-passes-for-a-restart.md) | open | wrong answer | 2 |
| [lone-follower-needs-confirm](bugs/lone-follower-needs-confirm.md) | open | availability | 2 |
| [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) | open | availability | 2 |
| [edit-after-a-full-disk-is-refused](bugs/edit-after-a-full-disk-is-refused.md) | open | availability | 3 |
| [follower-refuses-page-as-first-returns](bugs/follower-refuses-page-as-first-returns.md) | open | availability | 3 |
| [restarted-follower-refuses-an-edit](bugs/restarted-follower-refuses-an-edit.md) | open | availability | 3 |
| [undone-change-takes-site-down](bugs/undone-change-takes-site-down.md) | open | availability | 3 |
| [follower-alone-serves-old-files](bugs/follower-alone-serves-old-files.md) | limit | wrong answer | 1 |
| [stale-follower-closed-unexplained](bugs/stale-follower-closed-unexplained.md) | not shown | wrong answer | 3 |
| [starved-followers-refuse-and-hang](bugs/starved-followers-refuse-and-hang.md) | not shown | availability | 2 |
| [followed-archive-never-rests](bugs/followed-archive-never-rests.md) | not shown | availability | 3 |
| [follower-stays-apart-after-a-power-cut](bugs/follower-stays-apart-after-a-power-cut.md) | not shown | availability | 3 |
| [one-reader-stalls-as-a-follower-pauses](bugs/one-reader-stalls-as-a-follower-pauses.md) | not shown | availability | 3 |
| [confirm-also-erases](bugs/confirm-also-erases.md) | fixed | lost data | 1 |
| [copying-back-wipes-follower](bugs/copying-back-wipes-follower.md) | fixed | lost data | 1 |
| [leap-lets-follower-set-mirror-back](bugs/leap-lets-follower-set-mirror-back.md) | fixed | lost data | 1 |
| [mending-by-another-path-wipes-follower](bugs/mending-by-another-path-wipes-follower.md) | fixed | lost data | 1 |
| [old-disk-unnoticed-while-hashing](bugs/old-disk-unnoticed-while-hashing.md) | fixed | lost data | 1 |
| [quiet-follower-misses-a-rekey](bugs/quiet-follower-misses-a-rekey.md) | fixed | lost data | 1 |
| [followers-part-over-an-old-disk](bugs/followers-part-over-an-old-disk.md) | fixed | lost data | 2 |
| [loss-unseen-while-follower-is-off](bugs/loss-unseen-while-follower-is-off.md) | fixed | lost data | 2 |
| [new-router-sets-follower-back](bugs/new-router-sets-follower-back.md) | fixed | lost data | 2 |
| [republishing-ends-set-back](bugs/republishing-ends-set-back.md) | fixed | lost data | 2 |
| [erasure-misses-a-file-that-is-being-hashed](bugs/erasure-misses-a-file-that-is-being-hashed.md) | fixed | exposure | 1 |
| [erasure-outruns-a-slow-scan](bugs/erasure-outruns-a-slow-scan.md) | fixed | exposure | 1 |
| [link-remove-leaves-a-second-router-unwarned](bugs/link-remove-leaves-a-second-router-unwarned.md) | fixed | exposure | 1 |
| [takeover-publishes-followers-own-files](bugs/takeover-publishes-followers-own-files.md) | fixed | exposure | 1 |
| [confirmed-router-honours-a-removed-link](bugs/confirmed-router-honours-a-removed-link.md) | fixed | exposure | 2 |
| [first-follower-learns-deleted-names](bugs/first-follower-learns-deleted-names.md) | fixed | exposure | 2 |
| [follower-lists-hidden-names](bugs/follower-lists-hidden-names.md) | fixed | exposure | 2 |
| [log-names-edition](bugs/log-names-edition.md) | fixed | exposure | 2 |
| [undo-on-old-disk-never-reaches-follower](bugs/undo-on-old-disk-never-reaches-follower.md) | fixed | exposure | 2 |
| [confirm-takes-another-newcomer](bugs/confirm-takes-another-newcomer.md) | fixed | exposure | 3 |
| [follower-fills-mount-point](bugs/follower-fills-mount-point.md) | fixed | exposure | 3 |
| [publish-gives-away-a-followed-site](bugs/publish-gives-away-a-followed-site.md) | fixed | exposure | 3 |
| [removed-link-goes-on-downloading](bugs/removed-link-goes-on-downloading.md) | fixed | exposure | 3 |
| [resume-gives-away-a-followed-site](bugs/resume-gives-away-a-followed-site.md) | fixed | exposure | 3 |
| [cut-off-follower-serves-replaced-file](bugs/cut-off-follower-serves-replaced-file.md) | fixed | wrong answer | 1 |
| [deleted-text-returns-when-name-is-reused](bugs/deleted-text-returns-when-name-is-reused.md) | fixed | wrong answer | 1 |
| [follower-denies-a-file-that-it-lost](bugs/follower-denies-a-file-that-it-lost.md) | fixed | wrong answer | 1 |
| [follower-serves-another-address](bugs/follower-serves-another-address.md) | fixed | wrong answer | 1 |
| [follower-without-record-serves-empty-site](bugs/follower-without-record-serves-empty-site.md) | fixed | wrong answer | 1 |
| [full-disk-passes-for-old-disk](bugs/full-disk-passes-for-old-disk.md) | fixed | wrong answer | 1 |
| [full-follower-forgets-the-floor](bugs/full-follower-forgets-the-floor.md) | fixed | wrong answer | 1 |
| [full-follower-stays-stale](bugs/full-follower-stays-stale.md) | fixed | wrong answer | 1 |
| [healed-split-serves-before-the-news](bugs/healed-split-serves-before-the-news.md) | fixed | wrong answer | 1 |
| [hung-disk-splits-holders](bugs/hung-disk-splits-holders.md) | fixed | wrong answer | 1 |
| [hung-follower-keeps-standing-in](bugs/hung-follower-keeps-standing-in.md) | fixed | wrong answer | 1 |
| [in-step-is-not-serving](bugs/in-step-is-not-serving.md) | fixed | wrong answer | 1 |
| [in-step-said-too-early](bugs/in-step-said-too-early.md) | fixed | wrong answer | 1 |
| [lagging-follower-lifts-another-over-the-floor](bugs/lagging-follower-lifts-another-over-the-floor.md) | fixed | wrong answer | 1 |
| [list-names-a-lost-edit](bugs/list-names-a-lost-edit.md) | fixed | wrong answer | 1 |
| [lone-follower-ignores-newer-one](bugs/lone-follower-ignores-newer-one.md) | fixed | wrong answer | 1 |
| [lost-disk-repeats-a-stale-list](bugs/lost-disk-repeats-a-stale-list.md) | fixed | wrong answer | 1 |
| [mirror-back-before-meeting](bugs/mirror-back-before-meeting.md) | fixed | wrong answer | 1 |
| [mirror-is-up-to-date-on-a-followers-word](bugs/mirror-is-up-to-date-on-a-followers-word.md) | fixed | wrong answer | 1 |
| [new-follower-confirms-an-old-disk](bugs/new-follower-confirms-an-old-disk.md) | fixed | wrong answer | 1 |
| [new-page-comes-with-old-parts](bugs/new-page-comes-with-old-parts.md) | fixed | wrong answer | 1 |
| [old-disk-from-before-invitation-serves-old-files](bugs/old-disk-from-before-invitation-serves-old-files.md) | fixed | wrong answer | 1 |
| [old-first-holder-serves-after-20s](bugs/old-first-holder-serves-after-20s.md) | fixed | wrong answer | 1 |
| [paused-machine-does-not-catch-up](bugs/paused-machine-does-not-catch-up.md) | fixed | wrong answer | 1 |
| [replaced-router-confirms-main-revocation](bugs/replaced-router-confirms-main-revocation.md) | fixed | wrong answer | 1 |
| [restart-doubts-edits-of-a-lone-site](bugs/restart-doubts-edits-of-a-lone-site.md) | fixed | wrong answer | 1 |
| [retired-holder-makes-follower-stale](bugs/retired-holder-makes-follower-stale.md) | fixed | wrong answer | 1 |
| [retiring-confirms-an-old-disk](bugs/retiring-confirms-an-old-disk.md) | fixed | wrong answer | 1 |
| [retiring-one-of-two-confirms-an-old-disk](bugs/retiring-one-of-two-confirms-an-old-disk.md) | fixed | wrong answer | 1 |
| [returning-follower-misses-damaged-peer](bugs/returning-follower-misses-damaged-peer.md) | fixed | wrong answer | 1 |
| [returning-follower-misses-half-copied-peer](bugs/returning-follower-misses-half-copied-peer.md) | fixed | wrong answer | 1 |
| [returning-friend-holds-back-the-news](bugs/returning-friend-holds-back-the-news.md) | fixed | wrong answer | 1 |
| [second-routers-publish-to-each-other](bugs/second-routers-publish-to-each-other.md) | fixed | wrong answer | 1 |
| [seen-edit-is-taken-back](bugs/seen-edit-is-taken-back.md) | fixed | wrong answer | 1 |
| [stalled-meeting-serves-old-file](bugs/stalled-meeting-serves-old-file.md) | fixed | wrong answer | 1 |
| [backup-from-before-upgrade-serves-old-files](bugs/backup-from-before-upgrade-serves-old-files.md) | fixed | wrong answer | 2 |
| [confirm-after-old-disk-raises-no-floor](bugs/confirm-after-old-disk-raises-no-floor.md) | fixed | wrong answer | 2 |
| [confirmed-old-disk-counts-old-arbiters](bugs/confirmed-old-disk-counts-old-arbiters.md) | fixed | wrong answer | 2 |
| [doubtful-first-holder-raises-no-floor](bugs/doubtful-first-holder-raises-no-floor.md) | fixed | wrong answer | 2 |
| [fallback-herald-speaks-for-an-absent-holder](bugs/fallback-herald-speaks-for-an-absent-holder.md) | fixed | wrong answer | 2 |
| [follower-on-old-disk-serves-old-files](bugs/follower-on-old-disk-serves-old-files.md) | fixed | wrong answer | 2 |
| [follower-serves-where-its-first-is-dark](bugs/follower-serves-where-its-first-is-dark.md) | fixed | wrong answer | 2 |
| [followers-list-passes-over-an-unfinished-scan](bugs/followers-list-passes-over-an-unfinished-scan.md) | fixed | wrong answer | 2 |
| [followers-part-when-lost-bytes-return](bugs/followers-part-when-lost-bytes-return.md) | fixed | wrong answer | 2 |
| [full-follower-stops-its-clock](bugs/full-follower-stops-its-clock.md) | fixed | wrong answer | 2 |
| [full-lender-hides-a-follower](bugs/full-lender-hides-a-follower.md) | fixed | wrong answer | 2 |
| [handed-signpost-stops-nobody](bugs/handed-signpost-stops-nobody.md) | fixed | wrong answer | 2 |
| [in-step-after-one-slow-walk](bugs/in-step-after-one-slow-walk.md) | fixed | wrong answer | 2 |
| [large-folder-serves-deleted-page](bugs/large-folder-serves-deleted-page.md) | fixed | wrong answer | 2 |
| [lenders-old-disk-hides-a-follower](bugs/lenders-old-disk-hides-a-follower.md) | fixed | wrong answer | 2 |
| [lost-front-page-is-not-found](bugs/lost-front-page-is-not-found.md) | fixed | wrong answer | 2 |
| [notice-misses-one-of-many-followers](bugs/notice-misses-one-of-many-followers.md) | fixed | wrong answer | 2 |
| [old-disk-counts-old-arbiters](bugs/old-disk-counts-old-arbiters.md) | fixed | wrong answer | 2 |
| [old-disk-frees-an-outrun-follower](bugs/old-disk-frees-an-outrun-follower.md) | fixed | wrong answer | 2 |
| [old-disk-gives-too-low-a-floor](bugs/old-disk-gives-too-low-a-floor.md) | fixed | wrong answer | 2 |
| [old-disk-remainders](bugs/old-disk-remainders.md) | fixed | wrong answer | 2 |
| [old-disk-thinks-follower-is-shut-out](bugs/old-disk-thinks-follower-is-shut-out.md) | fixed | wrong answer | 2 |
| [old-first-holder-serves-below-the-floor](bugs/old-first-holder-serves-below-the-floor.md) | fixed | wrong answer | 2 |
| [one-of-two-followers-goes-back](bugs/one-of-two-followers-goes-back.md) | fixed | wrong answer | 2 |
| [one-way-stall-yields-two-versions](bugs/one-way-stall-yields-two-versions.md) | fixed | wrong answer | 2 |
| [outrun-blocks-rescue-from-follower](bugs/outrun-blocks-rescue-from-follower.md) | fixed | wrong answer | 2 |
| [paused-follower-takes-an-old-word](bugs/paused-follower-takes-an-old-word.md) | fixed | wrong answer | 2 |
| [paused-follower-trusts-its-voucher](bugs/paused-follower-trusts-its-voucher.md) | fixed | wrong answer | 2 |
| [reader-goes-back-for-seconds](bugs/reader-goes-back-for-seconds.md) | fixed | wrong answer | 2 |
| [refusals-outrun-a-late-holder](bugs/refusals-outrun-a-late-holder.md) | fixed | wrong answer | 2 |
| [relayed-file-is-denied-again](bugs/relayed-file-is-denied-again.md) | fixed | wrong answer | 2 |
| [repeated-signpost-stops-nobody](bugs/repeated-signpost-stops-nobody.md) | fixed | wrong answer | 2 |
| [republished-folder-gives-too-low-a-floor](bugs/republished-folder-gives-too-low-a-floor.md) | fixed | wrong answer | 2 |
| [restart-loses-the-leap](bugs/restart-loses-the-leap.md) | fixed | wrong answer | 2 |
| [restarted-first-holder-publishes-too-soon](bugs/restarted-first-holder-publishes-too-soon.md) | fixed | wrong answer | 2 |
| [slow-rebuild-keeps-dropped-page](bugs/slow-rebuild-keeps-dropped-page.md) | fixed | wrong answer | 2 |
| [slow-walk-delays-the-floor](bugs/slow-walk-delays-the-floor.md) | fixed | wrong answer | 2 |
| [stopped-follower-shows-earlier-version](bugs/stopped-follower-shows-earlier-version.md) | fixed | wrong answer | 2 |
| [third-follower-lags-behind-a-relay](bugs/third-follower-lags-behind-a-relay.md) | fixed | wrong answer | 2 |
| [two-retirements-hide-the-floor](bugs/two-retirements-hide-the-floor.md) | fixed | wrong answer | 2 |
| [unnoticed-snapshot-counts-old-arbiters](bugs/unnoticed-snapshot-counts-old-arbiters.md) | fixed | wrong answer | 2 |
| [unpublished-version-is-shown-as-earlier](bugs/unpublished-version-is-shown-as-earlier.md) | fixed | wrong answer | 2 |
| [unsaved-signpost-publishes-an-edit](bugs/unsaved-signpost-publishes-an-edit.md) | fixed | wrong answer | 2 |
| [upgraded-first-forgets-its-old-follower](bugs/upgraded-first-forgets-its-old-follower.md) | fixed | wrong answer | 2 |
| [vouched-follower-lags-unknown-to-the-first](bugs/vouched-follower-lags-unknown-to-the-first.md) | fixed | wrong answer | 2 |
| [waiting-reader-gets-a-lost-edit](bugs/waiting-reader-gets-a-lost-edit.md) | fixed | wrong answer | 2 |
| [confirm-returns-before-the-waiver](bugs/confirm-returns-before-the-waiver.md) | fixed | wrong answer | 3 |
| [confirmed-follower-gets-no-floor](bugs/confirmed-follower-gets-no-floor.md) | fixed | wrong answer | 3 |
| [follower-calls-stale-mirror-newer](bugs/follower-calls-stale-mirror-newer.md) | fixed | wrong answer | 3 |
| [follower-finds-old-disk-late](bugs/follower-finds-old-disk-late.md) | fixed | wrong answer | 3 |
| [further-folder-misses-passed-floor](bugs/further-folder-misses-passed-floor.md) | fixed | wrong answer | 3 |
| [hashing-makes-in-step-early](bugs/hashing-makes-in-step-early.md) | fixed | wrong answer | 3 |
| [late-noticed-snapshot-shortens-a-lapse](bugs/late-noticed-snapshot-shortens-a-lapse.md) | fixed | wrong answer | 3 |
| [listing-omits-a-lost-file](bugs/listing-omits-a-lost-file.md) | fixed | wrong answer | 3 |
| [restored-directory-hides-later-edits](bugs/restored-directory-hides-later-edits.md) | fixed | wrong answer | 3 |
| [second-leap-falls-short-of-the-first](bugs/second-leap-falls-short-of-the-first.md) | fixed | wrong answer | 3 |
| [shut-off-follower-says-it-serves](bugs/shut-off-follower-says-it-serves.md) | fixed | wrong answer | 3 |
| [slow-walk-delays-untold-edit](bugs/slow-walk-delays-untold-edit.md) | fixed | wrong answer | 3 |
| [snapshot-misses-a-held-up-notice](bugs/snapshot-misses-a-held-up-notice.md) | fixed | wrong answer | 3 |
| [snapshot-outruns-a-followers-notice](bugs/snapshot-outruns-a-followers-notice.md) | fixed | wrong answer | 3 |
| [spared-follower-serves-old-folder](bugs/spared-follower-serves-old-folder.md) | fixed | wrong answer | 3 |
| [stale-follower-passes-no-floor](bugs/stale-follower-passes-no-floor.md) | fixed | wrong answer | 3 |
| [unstored-change-outlasts-its-undo](bugs/unstored-change-outlasts-its-undo.md) | fixed | wrong answer | 3 |
| [upgrade-reports-a-large-loss](bugs/upgrade-reports-a-large-loss.md) | fixed | wrong answer | 3 |
| [retirement-stops-the-other-follower](bugs/retirement-stops-the-other-follower.md) | fixed | crash or hang | 2 |
| [returning-follower-misses-its-readers](bugs/returning-follower-misses-its-readers.md) | fixed | availability | 1 |
| [chown-keeps-follower-from-serving](bugs/chown-keeps-follower-from-serving.md) | fixed | availability | 2 |
| [floor-takes-newest-folder-for-old](bugs/floor-takes-newest-folder-for-old.md) | fixed | availability | 2 |
| [follower-with-only-a-list-takes-the-readers](bugs/follower-with-only-a-list-takes-the-readers.md) | fixed | availability | 2 |
| [followers-copy-slowly](bugs/followers-copy-slowly.md) | fixed | availability | 2 |
| [holder-without-disk-refuses-readers](bugs/holder-without-disk-refuses-readers.md) | fixed | availability | 2 |
| [hung-follower-never-steps-in](bugs/hung-follower-never-steps-in.md) | fixed | availability | 2 |
| [lower-port-moves-followers-copy](bugs/lower-port-moves-followers-copy.md) | fixed | availability | 2 |
| [offline-start-takes-newest-folder-down](bugs/offline-start-takes-newest-folder-down.md) | fixed | availability | 2 |
| [quick-restart-two-holders](bugs/quick-restart-two-holders.md) | fixed | availability | 2 |
| [restart-at-night-takes-back-edits](bugs/restart-at-night-takes-back-edits.md) | fixed | availability | 2 |
| [retire-and-stop-takes-site-down](bugs/retire-and-stop-takes-site-down.md) | fixed | availability | 2 |
| [retirement-changes-tags](bugs/retirement-changes-tags.md) | fixed | availability | 2 |
| [returning-follower-takes-the-site-down](bugs/returning-follower-takes-the-site-down.md) | fixed | availability | 2 |
| [second-outage-two-holders](bugs/second-outage-two-holders.md) | fixed | availability | 2 |
| [two-of-three-followers-stay-stopped](bugs/two-of-three-followers-stay-stopped.md) | fixed | availability | 2 |
| [udp-waits-for-dead-holder](bugs/udp-waits-for-dead-holder.md) | fixed | availability | 2 |
| [upgraded-follower-forgets-its-copy](bugs/upgraded-follower-forgets-its-copy.md) | fixed | availability | 2 |
| [earlier-page-comes-late](bugs/earlier-page-comes-late.md) | fixed | availability | 3 |
| [first-copy-says-nobody-is-in-reach](bugs/first-copy-says-nobody-is-in-reach.md) | fixed | availability | 3 |
| [follower-of-old-release-spoils-origin](bugs/follower-of-old-release-spoils-origin.md) | fixed | availability | 3 |
| [follower-refuses-rivals-too-soon](bugs/follower-refuses-rivals-too-soon.md) | fixed | availability | 3 |
| [followers-refuse-a-twice-edited-page](bugs/followers-refuse-a-twice-edited-page.md) | fixed | availability | 3 |
| [half-copied-followers-share-nothing](bugs/half-copied-followers-share-nothing.md) | fixed | availability | 3 |
| [lagging-follower-blocks-mending](bugs/lagging-follower-blocks-mending.md) | fixed | availability | 3 |
| [leap-shuts-out-follower-in-step](bugs/leap-shuts-out-follower-in-step.md) | fixed | availability | 3 |
| [many-followers-wait-for-each-mark](bugs/many-followers-wait-for-each-mark.md) | fixed | availability | 3 |
| [new-claim-blocks-mirror-from-follower](bugs/new-claim-blocks-mirror-from-follower.md) | fixed | availability | 3 |
| [old-disk-takes-followers-files-down](bugs/old-disk-takes-followers-files-down.md) | fixed | availability | 3 |
| [old-disk-waits-for-every-follower](bugs/old-disk-waits-for-every-follower.md) | fixed | availability | 3 |
| [outrun-outlasts-mending](bugs/outrun-outlasts-mending.md) | fixed | availability | 3 |
| [reader-is-refused-before-the-signpost](bugs/reader-is-refused-before-the-signpost.md) | fixed | availability | 3 |
| [relay-outlasts-its-file](bugs/relay-outlasts-its-file.md) | fixed | availability | 3 |
| [restored-directory-shuts-out-a-whole-follower](bugs/restored-directory-shuts-out-a-whole-follower.md) | fixed | availability | 3 |
| [returned-follower-refuses-what-another-relays](bugs/returned-follower-refuses-what-another-relays.md) | fixed | availability | 3 |
| [returned-follower-refuses-what-another-shows](bugs/returned-follower-refuses-what-another-shows.md) | fixed | availability | 3 |
| [returning-first-holder-misses-its-readers](bugs/returning-first-holder-misses-its-readers.md) | fixed | availability | 3 |
| [second-edit-refuses-a-relayed-page](bugs/second-edit-refuses-a-relayed-page.md) | fixed | availability | 3 |
| [slow-copy-starves-a-download](bugs/slow-copy-starves-a-download.md) | fixed | availability | 3 |
| [started-follower-does-not-wait](bugs/started-follower-does-not-wait.md) | fixed | availability | 3 |
| [stopped-holder-is-not-taken-over](bugs/stopped-holder-is-not-taken-over.md) | fixed | availability | 3 |
| [stopped-original-ignores-hand-holder](bugs/stopped-original-ignores-hand-holder.md) | fixed | availability | 3 |
| [upgraded-holder-leaves-readers-waiting](bugs/upgraded-holder-leaves-readers-waiting.md) | fixed | availability | 3 |
| [vouched-follower-stops-for-good](bugs/vouched-follower-stops-for-good.md) | fixed | availability | 3 |
| [waits-for-a-lost-edit-add-up](bugs/waits-for-a-lost-edit-add-up.md) | fixed | availability | 3 |
| [followers-plans-fail-ci](bugs/followers-plans-fail-ci.md) | fixed | checks | 1 |
| [many-followers-untried](bugs/many-followers-untried.md) | fixed | checks | 2 |
| [returning-followers-test-races-a-signpost](bugs/returning-followers-test-races-a-signpost.md) | fixed | checks | 2 |
| [test-judges-the-moment-of-vouching](bugs/test-judges-the-moment-of-vouching.md) | fixed | checks | 3 |
| [follower-43s-stale](bugs/follower-43s-stale.md) | closed | wrong answer | 2 |

## Keys, backups and old disks

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [keys-stay-on-the-router](bugs/keys-stay-on-the-router.md) | open | exposure | 2 |
| [snapshot-shares-the-reserve](bugs/snapshot-shares-the-reserve.md) | open | exposure | 2 |
| [renewed-copy-takes-the-second-router](bugs/renewed-copy-takes-the-second-router.md) | open | wrong answer | 2 |
| [memory-snapshot-with-its-clock](bugs/memory-snapshot-with-its-clock.md) | open | wrong answer | 3 |
| [rival-rekeys-both-lose](bugs/rival-rekeys-both-lose.md) | open | availability | 3 |
| [slow-witnesses-fail-a-rekey](bugs/slow-witnesses-fail-a-rekey.md) | open | availability | 3 |
| [stopped-rival-unlists-a-site](bugs/stopped-rival-unlists-a-site.md) | open | availability | 3 |
| [old-disk-meets-removed-friend](bugs/old-disk-meets-removed-friend.md) | limit | exposure | 2 |
| [wrong-witnesses-misorder-rekeys](bugs/wrong-witnesses-misorder-rekeys.md) | limit | wrong answer | 3 |
| [earlier-sealed-versions-need-the-key](bugs/earlier-sealed-versions-need-the-key.md) | not shown | exposure | 3 |
| [seizure-promise-narrowed](bugs/seizure-promise-narrowed.md) | not shown | exposure | 3 |
| [rekey-under-a-crowd-leaves-a-gap](bugs/rekey-under-a-crowd-leaves-a-gap.md) | not shown | availability | 2 |
| [old-disk-shuts-its-door](bugs/old-disk-shuts-its-door.md) | not shown | availability | 3 |
| [restores-mostly-fail](bugs/restores-mostly-fail.md) | not shown | availability | 3 |
| [backup-advises-force-and-loses-more](bugs/backup-advises-force-and-loses-more.md) | fixed | lost data | 1 |
| [backup-replaces-other-claims](bugs/backup-replaces-other-claims.md) | fixed | lost data | 1 |
| [block-forget-wipes-key-first](bugs/block-forget-wipes-key-first.md) | fixed | lost data | 1 |
| [failed-new-links-strike-later](bugs/failed-new-links-strike-later.md) | fixed | lost data | 1 |
| [init-overwrites-settings](bugs/init-overwrites-settings.md) | fixed | lost data | 1 |
| [keys-remove-erases-and-denies-it](bugs/keys-remove-erases-and-denies-it.md) | fixed | lost data | 1 |
| [lent-backup-gives-site-to-anothers-phrase](bugs/lent-backup-gives-site-to-anothers-phrase.md) | fixed | lost data | 1 |
| [new-site-belongs-to-restored-phrase](bugs/new-site-belongs-to-restored-phrase.md) | fixed | lost data | 1 |
| [old-disk-loses-a-batch-of-readers](bugs/old-disk-loses-a-batch-of-readers.md) | fixed | lost data | 1 |
| [old-disk-loses-reader-of-unlisted-site](bugs/old-disk-loses-reader-of-unlisted-site.md) | fixed | lost data | 1 |
| [old-disk-loses-readers-added-side-by-side](bugs/old-disk-loses-readers-added-side-by-side.md) | fixed | lost data | 1 |
| [old-disk-undoes-new-commands](bugs/old-disk-undoes-new-commands.md) | fixed | lost data | 1 |
| [only-on-this-disk-exits-0](bugs/only-on-this-disk-exits-0.md) | fixed | lost data | 1 |
| [own-backup-brings-back-anothers-phrase](bugs/own-backup-brings-back-anothers-phrase.md) | fixed | lost data | 1 |
| [renewed-copy-takes-down-the-original](bugs/renewed-copy-takes-down-the-original.md) | fixed | lost data | 1 |
| [renewed-old-disk-sets-follower-back](bugs/renewed-old-disk-sets-follower-back.md) | fixed | lost data | 1 |
| [second-upgrade-drops-friend-and-site](bugs/second-upgrade-drops-friend-and-site.md) | fixed | lost data | 1 |
| [backup-from-old-disk-drops-nicknames](bugs/backup-from-old-disk-drops-nicknames.md) | fixed | lost data | 2 |
| [old-disk-forgets-additions](bugs/old-disk-forgets-additions.md) | fixed | lost data | 2 |
| [old-disk-loses-additions](bugs/old-disk-loses-additions.md) | fixed | lost data | 2 |
| [old-disk-loses-invitation](bugs/old-disk-loses-invitation.md) | fixed | lost data | 2 |
| [old-disk-loses-secret-links](bugs/old-disk-loses-secret-links.md) | fixed | lost data | 2 |
| [old-disk-loses-stricter-setting](bugs/old-disk-loses-stricter-setting.md) | fixed | lost data | 2 |
| [old-disk-loses-what-no-friend-has](bugs/old-disk-loses-what-no-friend-has.md) | fixed | lost data | 2 |
| [one-friend-holds-190-sites](bugs/one-friend-holds-190-sites.md) | fixed | lost data | 2 |
| [phrase-brings-back-no-secret-link](bugs/phrase-brings-back-no-secret-link.md) | fixed | lost data | 2 |
| [renewed-old-disk-cannot-unlock-links](bugs/renewed-old-disk-cannot-unlock-links.md) | fixed | lost data | 2 |
| [running-original-heeds-its-renewed-copy](bugs/running-original-heeds-its-renewed-copy.md) | fixed | lost data | 2 |
| [second-friend-crowds-out-what-the-first-had](bugs/second-friend-crowds-out-what-the-first-had.md) | fixed | lost data | 2 |
| [second-upgrade-drops-additions](bugs/second-upgrade-drops-additions.md) | fixed | lost data | 2 |
| [old-disk-boxes-for-a-lost-phrase](bugs/old-disk-boxes-for-a-lost-phrase.md) | fixed | lost data | 3 |
| [old-disk-ends-boxing-of-secret-links](bugs/old-disk-ends-boxing-of-secret-links.md) | fixed | lost data | 3 |
| [old-disk-erases-a-secret-link-that-it-has](bugs/old-disk-erases-a-secret-link-that-it-has.md) | fixed | lost data | 3 |
| [old-disk-loses-a-friend-who-was-added-again](bugs/old-disk-loses-a-friend-who-was-added-again.md) | fixed | lost data | 3 |
| [follower-republishes-unpublished-copy](bugs/follower-republishes-unpublished-copy.md) | fixed | exposure | 1 |
| [forget-drops-untold-revocation](bugs/forget-drops-untold-revocation.md) | fixed | exposure | 1 |
| [full-disk-blocks-revoking](bugs/full-disk-blocks-revoking.md) | fixed | exposure | 1 |
| [give-up-leaves-unknown-follower](bugs/give-up-leaves-unknown-follower.md) | fixed | exposure | 1 |
| [joining-revives-dropped-program](bugs/joining-revives-dropped-program.md) | fixed | exposure | 1 |
| [new-links-repeat-the-seized-ones](bugs/new-links-repeat-the-seized-ones.md) | fixed | exposure | 1 |
| [old-disk-lets-readers-pose](bugs/old-disk-lets-readers-pose.md) | fixed | exposure | 1 |
| [old-disk-reopens-the-proxy](bugs/old-disk-reopens-the-proxy.md) | fixed | exposure | 1 |
| [paper-revives-revoked-link-of-upgraded-block](bugs/paper-revives-revoked-link-of-upgraded-block.md) | fixed | exposure | 1 |
| [renew-hides-unpublishing-from-follower](bugs/renew-hides-unpublishing-from-follower.md) | fixed | exposure | 1 |
| [restore-into-a-subfolder-publishes-the-past](bugs/restore-into-a-subfolder-publishes-the-past.md) | fixed | exposure | 1 |
| [resume-publishes-machines-ssh](bugs/resume-publishes-machines-ssh.md) | fixed | exposure | 1 |
| [revoked-link-works-again](bugs/revoked-link-works-again.md) | fixed | exposure | 1 |
| [second-undated-unlisting-takes-a-site-back](bugs/second-undated-unlisting-takes-a-site-back.md) | fixed | exposure | 1 |
| [ssh-recipe-offers-usual-key](bugs/ssh-recipe-offers-usual-key.md) | fixed | exposure | 1 |
| [undated-unlisting-loses-to-an-earlier-rekey](bugs/undated-unlisting-loses-to-an-earlier-rekey.md) | fixed | exposure | 1 |
| [undo-on-old-disk-serves-held-back-file](bugs/undo-on-old-disk-serves-held-back-file.md) | fixed | exposure | 1 |
| [unlisting-before-catch-up-takes-a-site-back](bugs/unlisting-before-catch-up-takes-a-site-back.md) | fixed | exposure | 1 |
| [disk-from-before-renew-misses-withdrawals](bugs/disk-from-before-renew-misses-withdrawals.md) | fixed | exposure | 2 |
| [emptied-settings-lift-the-caps](bugs/emptied-settings-lift-the-caps.md) | fixed | exposure | 2 |
| [full-btrfs-may-block-revoking](bugs/full-btrfs-may-block-revoking.md) | fixed | exposure | 2 |
| [no-list-on-old-disk-misses-follower](bugs/no-list-on-old-disk-misses-follower.md) | fixed | exposure | 2 |
| [old-disk-after-give-up](bugs/old-disk-after-give-up.md) | fixed | exposure | 2 |
| [old-disk-forgets-choices-of-a-given-up-site](bugs/old-disk-forgets-choices-of-a-given-up-site.md) | fixed | exposure | 2 |
| [old-disk-has-the-keys-again](bugs/old-disk-has-the-keys-again.md) | fixed | exposure | 2 |
| [old-disk-insists-again](bugs/old-disk-insists-again.md) | fixed | exposure | 2 |
| [old-disk-republishes-held-back-file](bugs/old-disk-republishes-held-back-file.md) | fixed | exposure | 2 |
| [old-disk-undoes-withdrawal-of-returned-grant](bugs/old-disk-undoes-withdrawal-of-returned-grant.md) | fixed | exposure | 2 |
| [receipt-times-a-followers-step](bugs/receipt-times-a-followers-step.md) | fixed | exposure | 2 |
| [recovered-site-relists-revoked-reader](bugs/recovered-site-relists-revoked-reader.md) | fixed | exposure | 2 |
| [rekey-on-restored-router-revives-dropped-port](bugs/rekey-on-restored-router-revives-dropped-port.md) | fixed | exposure | 2 |
| [reserve-runs-out-on-ext4](bugs/reserve-runs-out-on-ext4.md) | fixed | exposure | 2 |
| [restore-republishes-a-secret-site](bugs/restore-republishes-a-secret-site.md) | fixed | exposure | 2 |
| [restored-router-passes-for-the-only-one](bugs/restored-router-passes-for-the-only-one.md) | fixed | exposure | 2 |
| [returning-follower-lists-hidden-names](bugs/returning-follower-lists-hidden-names.md) | fixed | exposure | 2 |
| [seizure-recipe-readmits-revoked-reader](bugs/seizure-recipe-readmits-revoked-reader.md) | fixed | exposure | 2 |
| [spare-link-outlives-revocation](bugs/spare-link-outlives-revocation.md) | fixed | exposure | 2 |
| [unset-clock-hides-withdrawal-from-renewed-disk](bugs/unset-clock-hides-withdrawal-from-renewed-disk.md) | fixed | exposure | 2 |
| [untold-revocation-passes-for-done](bugs/untold-revocation-passes-for-done.md) | fixed | exposure | 2 |
| [wrong-clock-hides-withdrawal-from-renewed-disk](bugs/wrong-clock-hides-withdrawal-from-renewed-disk.md) | fixed | exposure | 2 |
| [backup-drops-stay-dark](bugs/backup-drops-stay-dark.md) | fixed | exposure | 3 |
| [keys-go-into-paused-folder](bugs/keys-go-into-paused-folder.md) | fixed | exposure | 3 |
| [old-disk-opens-the-inner-gate](bugs/old-disk-opens-the-inner-gate.md) | fixed | exposure | 3 |
| [old-disk-port-outlives-unserve](bugs/old-disk-port-outlives-unserve.md) | fixed | exposure | 3 |
| [old-invitation-reads-pages](bugs/old-invitation-reads-pages.md) | fixed | exposure | 3 |
| [reserve-misses-linked-state](bugs/reserve-misses-linked-state.md) | fixed | exposure | 3 |
| [restore-publishes-inside-the-routers-directory](bugs/restore-publishes-inside-the-routers-directory.md) | fixed | exposure | 3 |
| [second-heir-repeats-new-links](bugs/second-heir-repeats-new-links.md) | fixed | exposure | 3 |
| [snapshot-revives-a-first-invitation](bugs/snapshot-revives-a-first-invitation.md) | fixed | exposure | 3 |
| [snapshot-revives-an-unseen-invitation](bugs/snapshot-revives-an-unseen-invitation.md) | fixed | exposure | 3 |
| [two-blind-unlistings-take-a-site-back](bugs/two-blind-unlistings-take-a-site-back.md) | fixed | exposure | 3 |
| [upgraded-restored-router-revives-dropped-port](bugs/upgraded-restored-router-revives-dropped-port.md) | fixed | exposure | 3 |
| [withdrawn-invitation-sees-the-site-up](bugs/withdrawn-invitation-sees-the-site-up.md) | fixed | exposure | 3 |
| [backup-overstates-restored-phrase](bugs/backup-overstates-restored-phrase.md) | fixed | wrong answer | 1 |
| [recover-prints-revoked-main-link](bugs/recover-prints-revoked-main-link.md) | fixed | wrong answer | 1 |
| [recovery-kills-public-link](bugs/recovery-kills-public-link.md) | fixed | wrong answer | 1 |
| [recovery-swaps-two-folders-histories](bugs/recovery-swaps-two-folders-histories.md) | fixed | wrong answer | 1 |
| [restore-forgets-a-takeover](bugs/restore-forgets-a-takeover.md) | fixed | wrong answer | 1 |
| [restore-misses-edits-after-a-rekey](bugs/restore-misses-edits-after-a-rekey.md) | fixed | wrong answer | 1 |
| [restore-on-second-router-misses-the-time](bugs/restore-on-second-router-misses-the-time.md) | fixed | wrong answer | 1 |
| [restore-trusts-a-lost-laptops-gap](bugs/restore-trusts-a-lost-laptops-gap.md) | fixed | wrong answer | 1 |
| [revocation-before-catch-up-hits-a-dead-link](bugs/revocation-before-catch-up-hits-a-dead-link.md) | fixed | wrong answer | 1 |
| [unseen-unlisting-beats-rekey](bugs/unseen-unlisting-beats-rekey.md) | fixed | wrong answer | 1 |
| [backup-copied-over-serves-old-files](bugs/backup-copied-over-serves-old-files.md) | fixed | wrong answer | 2 |
| [backup-has-an-unposted-claim](bugs/backup-has-an-unposted-claim.md) | fixed | wrong answer | 2 |
| [backup-refuses-after-revoking-and-new-links](bugs/backup-refuses-after-revoking-and-new-links.md) | fixed | wrong answer | 2 |
| [disk-from-before-invitation-freezes-site](bugs/disk-from-before-invitation-freezes-site.md) | fixed | wrong answer | 2 |
| [memory-snapshot-passes-unnoticed](bugs/memory-snapshot-passes-unnoticed.md) | fixed | wrong answer | 2 |
| [old-disk-prints-a-phrase-that-owns-nothing](bugs/old-disk-prints-a-phrase-that-owns-nothing.md) | fixed | wrong answer | 2 |
| [old-disk-undoes-allow](bugs/old-disk-undoes-allow.md) | fixed | wrong answer | 2 |
| [publish-prints-a-revoked-main-link](bugs/publish-prints-a-revoked-main-link.md) | fixed | wrong answer | 2 |
| [recovery-calls-held-files-older](bugs/recovery-calls-held-files-older.md) | fixed | wrong answer | 2 |
| [rekey-loses-to-rival-of-same-day](bugs/rekey-loses-to-rival-of-same-day.md) | fixed | wrong answer | 2 |
| [rekeys-at-once-run-ahead](bugs/rekeys-at-once-run-ahead.md) | fixed | wrong answer | 2 |
| [restore-skips-a-nickname](bugs/restore-skips-a-nickname.md) | fixed | wrong answer | 2 |
| [stopped-router-gives-out-revoked-link](bugs/stopped-router-gives-out-revoked-link.md) | fixed | wrong answer | 2 |
| [untold-revocation-leaves-the-page](bugs/untold-revocation-leaves-the-page.md) | fixed | wrong answer | 2 |
| [backup-refuses-after-a-seizure](bugs/backup-refuses-after-a-seizure.md) | fixed | wrong answer | 3 |
| [clock-ahead-once-spoils-later-rekeys](bugs/clock-ahead-once-spoils-later-rekeys.md) | fixed | wrong answer | 3 |
| [old-disk-calls-a-forward-a-friend](bugs/old-disk-calls-a-forward-a-friend.md) | fixed | wrong answer | 3 |
| [old-disk-sets-dates-back](bugs/old-disk-sets-dates-back.md) | fixed | wrong answer | 3 |
| [setting-in-capitals-is-overridden](bugs/setting-in-capitals-is-overridden.md) | fixed | wrong answer | 3 |
| [upgraded-follower-cannot-restore](bugs/upgraded-follower-cannot-restore.md) | fixed | wrong answer | 3 |
| [backup-hangs-in-locked-folder](bugs/backup-hangs-in-locked-folder.md) | fixed | crash or hang | 2 |
| [rekey-all-panics-with-only-given-up-blocks](bugs/rekey-all-panics-with-only-given-up-blocks.md) | fixed | crash or hang | 2 |
| [winner-of-two-rekeys-stays-dark](bugs/winner-of-two-rekeys-stays-dark.md) | fixed | availability | 1 |
| [backup-recipe-shuts-the-public-link](bugs/backup-recipe-shuts-the-public-link.md) | fixed | availability | 2 |
| [command-at-start-passes-for-an-old-disk](bugs/command-at-start-passes-for-an-old-disk.md) | fixed | availability | 2 |
| [new-mode-and-reboot-shut-a-site](bugs/new-mode-and-reboot-shut-a-site.md) | fixed | availability | 2 |
| [old-disk-returns-dead-inbox](bugs/old-disk-returns-dead-inbox.md) | fixed | availability | 2 |
| [power-cut-passes-for-an-old-disk](bugs/power-cut-passes-for-an-old-disk.md) | fixed | availability | 2 |
| [publish-after-recovery-shuts-readers-out](bugs/publish-after-recovery-shuts-readers-out.md) | fixed | availability | 2 |
| [restored-keys-make-no-site](bugs/restored-keys-make-no-site.md) | fixed | availability | 2 |
| [revoking-on-a-full-disk-passes-for-an-old-disk](bugs/revoking-on-a-full-disk-passes-for-an-old-disk.md) | fixed | availability | 2 |
| [slow-disk-refuses-fresh-file](bugs/slow-disk-refuses-fresh-file.md) | fixed | availability | 2 |
| [unlisting-again-changes-tags](bugs/unlisting-again-changes-tags.md) | fixed | availability | 2 |
| [upgraded-keys-of-two-phrases-make-no-site](bugs/upgraded-keys-of-two-phrases-make-no-site.md) | fixed | availability | 2 |
| [dark-notices-hold-up-a-revocation](bugs/dark-notices-hold-up-a-revocation.md) | fixed | availability | 3 |
| [inode-count-of-minus-one-fills-the-disk](bugs/inode-count-of-minus-one-fills-the-disk.md) | fixed | availability | 3 |
| [phrase-misses-a-random-link](bugs/phrase-misses-a-random-link.md) | fixed | availability | 3 |
| [room-is-counted-in-the-wrong-unit](bugs/room-is-counted-in-the-wrong-unit.md) | fixed | availability | 3 |
| [slow-clock-at-first-start-takes-site-down](bugs/slow-clock-at-first-start-takes-site-down.md) | fixed | availability | 3 |
| [upgrade-on-full-disk-does-not-start](bugs/upgrade-on-full-disk-does-not-start.md) | fixed | availability | 3 |
| [wrong-clock-at-renewal-takes-site-down](bugs/wrong-clock-at-renewal-takes-site-down.md) | fixed | availability | 3 |
| [old-disk-once-only-paused-a-port](bugs/old-disk-once-only-paused-a-port.md) | fixed | checks | 3 |
| [recovery-loses-to-rekey](bugs/recovery-loses-to-rekey.md) | closed | wrong answer | 2 |

## Published folders

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [name-that-looks-like-a-word](bugs/name-that-looks-like-a-word.md) | open | exposure | 2 |
| [traceless-edit-waits-for-hashing](bugs/traceless-edit-waits-for-hashing.md) | open | wrong answer | 2 |
| [vanished-files-pass-for-deletions](bugs/vanished-files-pass-for-deletions.md) | open | wrong answer | 2 |
| [fast-clock-doubts-an-undo](bugs/fast-clock-doubts-an-undo.md) | open | availability | 3 |
| [lone-page-of-a-round-size-is-doubted](bugs/lone-page-of-a-round-size-is-doubted.md) | open | availability | 3 |
| [undated-restore-passes-for-an-undo](bugs/undated-restore-passes-for-an-undo.md) | limit | wrong answer | 2 |
| [dead-share-empties-follower](bugs/dead-share-empties-follower.md) | fixed | lost data | 1 |
| [mending-at-once-wipes-follower](bugs/mending-at-once-wipes-follower.md) | fixed | lost data | 1 |
| [mending-sets-lagging-follower-back](bugs/mending-sets-lagging-follower-back.md) | fixed | lost data | 1 |
| [power-cut-empties-published-pages](bugs/power-cut-empties-published-pages.md) | fixed | lost data | 1 |
| [power-cut-empties-rebuilt-pages](bugs/power-cut-empties-rebuilt-pages.md) | fixed | lost data | 1 |
| [removed-mount-point-empties-follower](bugs/removed-mount-point-empties-follower.md) | fixed | lost data | 1 |
| [restore-across-a-restart-empties-follower](bugs/restore-across-a-restart-empties-follower.md) | fixed | lost data | 1 |
| [restore-onto-new-share-empties-follower](bugs/restore-onto-new-share-empties-follower.md) | fixed | lost data | 1 |
| [unmounted-disk-empties-follower](bugs/unmounted-disk-empties-follower.md) | fixed | lost data | 1 |
| [unmounted-drive-wipes-follower](bugs/unmounted-drive-wipes-follower.md) | fixed | lost data | 1 |
| [unreadable-subfolder-is-deleted](bugs/unreadable-subfolder-is-deleted.md) | fixed | lost data | 1 |
| [confirm-drops-a-disk-never-named](bugs/confirm-drops-a-disk-never-named.md) | fixed | lost data | 2 |
| [pool-without-a-disk-empties-follower](bugs/pool-without-a-disk-empties-follower.md) | fixed | lost data | 2 |
| [tar-is-edited-as-http](bugs/tar-is-edited-as-http.md) | fixed | lost data | 2 |
| [truncated-restore-replaces-whole-file](bugs/truncated-restore-replaces-whole-file.md) | fixed | lost data | 2 |
| [whole-backup-sets-follower-back](bugs/whole-backup-sets-follower-back.md) | fixed | lost data | 2 |
| [accepted-upload-without-100-is-lost](bugs/accepted-upload-without-100-is-lost.md) | fixed | lost data | 3 |
| [follower-drops-page-added-to-unfilled-folder](bugs/follower-drops-page-added-to-unfilled-folder.md) | fixed | lost data | 3 |
| [nickname-drops-unfinished-line](bugs/nickname-drops-unfinished-line.md) | fixed | lost data | 3 |
| [older-backup-empties-follower](bugs/older-backup-empties-follower.md) | fixed | lost data | 3 |
| [built-site-hands-out-the-main-link](bugs/built-site-hands-out-the-main-link.md) | fixed | exposure | 1 |
| [held-files-folder-gives-the-name](bugs/held-files-folder-gives-the-name.md) | fixed | exposure | 1 |
| [jpeg-xl-keeps-its-place](bugs/jpeg-xl-keeps-its-place.md) | fixed | exposure | 1 |
| [lost-disk-keeps-withdrawn-text-served](bugs/lost-disk-keeps-withdrawn-text-served.md) | fixed | exposure | 1 |
| [names-that-no-pattern-finds](bugs/names-that-no-pattern-finds.md) | fixed | exposure | 1 |
| [no-list-still-lists-folders](bugs/no-list-still-lists-folders.md) | fixed | exposure | 1 |
| [packaged-service-serves-replaced-folder](bugs/packaged-service-serves-replaced-folder.md) | fixed | exposure | 1 |
| [page-guesses-nicknames](bugs/page-guesses-nicknames.md) | fixed | exposure | 1 |
| [pdf-links-to-the-home-folder](bugs/pdf-links-to-the-home-folder.md) | fixed | exposure | 1 |
| [pdf-title-has-the-members-name](bugs/pdf-title-has-the-members-name.md) | fixed | exposure | 1 |
| [rebuild-lists-a-no-list-site](bugs/rebuild-lists-a-no-list-site.md) | fixed | exposure | 1 |
| [settings-name-the-author](bugs/settings-name-the-author.md) | fixed | exposure | 1 |
| [short-names-open-hidden-files](bugs/short-names-open-hidden-files.md) | fixed | exposure | 1 |
| [sphinx-source-is-served-with-its-author](bugs/sphinx-source-is-served-with-its-author.md) | fixed | exposure | 1 |
| [tex-pdf-has-the-members-name](bugs/tex-pdf-has-the-members-name.md) | fixed | exposure | 1 |
| [unreadable-copy-of-router-is-served](bugs/unreadable-copy-of-router-is-served.md) | fixed | exposure | 1 |
| [vitepress-script-has-the-front-matter](bugs/vitepress-script-has-the-front-matter.md) | fixed | exposure | 1 |
| [withdrawn-file-still-served](bugs/withdrawn-file-still-served.md) | fixed | exposure | 1 |
| [word-file-is-served-with-a-name](bugs/word-file-is-served-with-a-name.md) | fixed | exposure | 1 |
| [archive-hides-a-photo](bugs/archive-hides-a-photo.md) | fixed | exposure | 2 |
| [brotli-copy-of-a-held-back-page-is-served](bugs/brotli-copy-of-a-held-back-page-is-served.md) | fixed | exposure | 2 |
| [comment-authors-served](bugs/comment-authors-served.md) | fixed | exposure | 2 |
| [encoded-nickname-reaches-the-site](bugs/encoded-nickname-reaches-the-site.md) | fixed | exposure | 2 |
| [folder-serves-what-windows-hides](bugs/folder-serves-what-windows-hides.md) | fixed | exposure | 2 |
| [former-address-is-only-warned-of](bugs/former-address-is-only-warned-of.md) | fixed | exposure | 2 |
| [generated-site-names-its-author](bugs/generated-site-names-its-author.md) | fixed | exposure | 2 |
| [half-written-file-served](bugs/half-written-file-served.md) | fixed | exposure | 2 |
| [listed-name-has-the-members-name](bugs/listed-name-has-the-members-name.md) | fixed | exposure | 2 |
| [members-name-is-missed-in-common-spellings](bugs/members-name-is-missed-in-common-spellings.md) | fixed | exposure | 2 |
| [own-link-in-a-name](bugs/own-link-in-a-name.md) | fixed | exposure | 2 |
| [own-link-is-shown-in-a-pdf](bugs/own-link-is-shown-in-a-pdf.md) | fixed | exposure | 2 |
| [pdf-attachment-is-not-read](bugs/pdf-attachment-is-not-read.md) | fixed | exposure | 2 |
| [pen-name-covers-a-second-name](bugs/pen-name-covers-a-second-name.md) | fixed | exposure | 2 |
| [refused-upload-shows-link](bugs/refused-upload-shows-link.md) | fixed | exposure | 2 |
| [removed-nickname-is-told](bugs/removed-nickname-is-told.md) | fixed | exposure | 2 |
| [tags-that-are-not-read](bugs/tags-that-are-not-read.md) | fixed | exposure | 2 |
| [takeover-serves-withdrawn-file](bugs/takeover-serves-withdrawn-file.md) | fixed | exposure | 2 |
| [two-sites-of-a-folder-give-out-a-link](bugs/two-sites-of-a-folder-give-out-a-link.md) | fixed | exposure | 2 |
| [undo-misses-files-out-of-reach](bugs/undo-misses-files-out-of-reach.md) | fixed | exposure | 2 |
| [film-place-by-exiftool](bugs/film-place-by-exiftool.md) | fixed | exposure | 3 |
| [webdav-tells-nickname](bugs/webdav-tells-nickname.md) | fixed | exposure | 3 |
| [whole-address-tells-nickname](bugs/whole-address-tells-nickname.md) | fixed | exposure | 3 |
| [deep-folder-stops-a-site](bugs/deep-folder-stops-a-site.md) | fixed | wrong answer | 1 |
| [deleted-page-stays-while-its-inode-is-hashed](bugs/deleted-page-stays-while-its-inode-is-hashed.md) | fixed | wrong answer | 1 |
| [follower-lacks-pages-behind-two-links](bugs/follower-lacks-pages-behind-two-links.md) | fixed | wrong answer | 1 |
| [rebuild-while-off-keeps-old-site](bugs/rebuild-while-off-keeps-old-site.md) | fixed | wrong answer | 1 |
| [rekey-makes-everything-new](bugs/rekey-makes-everything-new.md) | fixed | wrong answer | 1 |
| [restore-in-place-passes-for-edits](bugs/restore-in-place-passes-for-edits.md) | fixed | wrong answer | 1 |
| [restore-passes-for-a-move](bugs/restore-passes-for-a-move.md) | fixed | wrong answer | 1 |
| [same-size-edit-shows-before-it-is-copied](bugs/same-size-edit-shows-before-it-is-copied.md) | fixed | wrong answer | 1 |
| [same-time-edit-waits-hours](bugs/same-time-edit-waits-hours.md) | fixed | wrong answer | 1 |
| [untold-edit-waits-for-whole-scan](bugs/untold-edit-waits-for-whole-scan.md) | fixed | wrong answer | 1 |
| [visitors-use-up-descriptors](bugs/visitors-use-up-descriptors.md) | fixed | wrong answer | 1 |
| [archived-site-loses-its-scripts](bugs/archived-site-loses-its-scripts.md) | fixed | wrong answer | 2 |
| [chromium-keeps-a-folders-redirect](bugs/chromium-keeps-a-folders-redirect.md) | fixed | wrong answer | 2 |
| [edit-revives-dropped-page](bugs/edit-revives-dropped-page.md) | fixed | wrong answer | 2 |
| [edit-that-keeps-its-time-is-never-copied](bugs/edit-that-keeps-its-time-is-never-copied.md) | fixed | wrong answer | 2 |
| [leap-puts-old-files-before-later-ones](bugs/leap-puts-old-files-before-later-ones.md) | fixed | wrong answer | 2 |
| [long-feed-hides-new-files](bugs/long-feed-hides-new-files.md) | fixed | wrong answer | 2 |
| [long-path-is-left-out-unsaid](bugs/long-path-is-left-out-unsaid.md) | fixed | wrong answer | 2 |
| [move-during-list-drops-files](bugs/move-during-list-drops-files.md) | fixed | wrong answer | 2 |
| [new-page-with-old-time-is-not-copied](bugs/new-page-with-old-time-is-not-copied.md) | fixed | wrong answer | 2 |
| [page-turned-folder-keeps-dropped-page](bugs/page-turned-folder-keeps-dropped-page.md) | fixed | wrong answer | 2 |
| [publish-promises-a-missing-front-page](bugs/publish-promises-a-missing-front-page.md) | fixed | wrong answer | 2 |
| [rclone-misses-edit](bugs/rclone-misses-edit.md) | fixed | wrong answer | 2 |
| [republished-mirror-keeps-dropped-page](bugs/republished-mirror-keeps-dropped-page.md) | fixed | wrong answer | 2 |
| [restart-revives-dropped-page](bugs/restart-revives-dropped-page.md) | fixed | wrong answer | 2 |
| [restic-restore-passes-for-edits](bugs/restic-restore-passes-for-edits.md) | fixed | wrong answer | 2 |
| [styles-stay-a-minute-old](bugs/styles-stay-a-minute-old.md) | fixed | wrong answer | 2 |
| [unplugged-copy-passes-a-truncated-file](bugs/unplugged-copy-passes-a-truncated-file.md) | fixed | wrong answer | 2 |
| [unreadable-front-page-is-not-found](bugs/unreadable-front-page-is-not-found.md) | fixed | wrong answer | 2 |
| [deleted-further-page-stalls-restore](bugs/deleted-further-page-stalls-restore.md) | fixed | wrong answer | 3 |
| [front-matter-title-is-misread](bugs/front-matter-title-is-misread.md) | fixed | wrong answer | 3 |
| [held-back-files-pass-for-a-loss](bugs/held-back-files-pass-for-a-loss.md) | fixed | wrong answer | 3 |
| [link-to-lost-disk-is-not-found](bugs/link-to-lost-disk-is-not-found.md) | fixed | wrong answer | 3 |
| [mirror-misses-mapped-edit](bugs/mirror-misses-mapped-edit.md) | fixed | wrong answer | 3 |
| [nickname-redirect-changes-site](bugs/nickname-redirect-changes-site.md) | fixed | wrong answer | 3 |
| [rclone-keeps-an-old-page](bugs/rclone-keeps-an-old-page.md) | fixed | wrong answer | 3 |
| [resume-by-date-joins-versions](bugs/resume-by-date-joins-versions.md) | fixed | wrong answer | 3 |
| [bad-sector-hangs-mirror](bugs/bad-sector-hangs-mirror.md) | fixed | crash or hang | 2 |
| [crowd-examines-a-file-again](bugs/crowd-examines-a-file-again.md) | fixed | crash or hang | 2 |
| [nickname-holds-a-raw-stream](bugs/nickname-holds-a-raw-stream.md) | fixed | crash or hang | 2 |
| [stalled-folder-piles-up-threads](bugs/stalled-folder-piles-up-threads.md) | fixed | crash or hang | 2 |
| [backup-blocks-rescue-by-mirror](bugs/backup-blocks-rescue-by-mirror.md) | fixed | availability | 2 |
| [generated-site-links-give-404-2](bugs/generated-site-links-give-404-2.md) | fixed | availability | 2 |
| [hung-share-takes-folder](bugs/hung-share-takes-folder.md) | fixed | availability | 2 |
| [hung-subfolder-is-not-taken-over](bugs/hung-subfolder-is-not-taken-over.md) | fixed | availability | 2 |
| [missing-name-reads-the-folder](bugs/missing-name-reads-the-folder.md) | fixed | availability | 2 |
| [nickname-resets-upload](bugs/nickname-resets-upload.md) | fixed | availability | 2 |
| [plain-comments-hold-back-a-style-sheet](bugs/plain-comments-hold-back-a-style-sheet.md) | fixed | availability | 2 |
| [reboot-resets-a-compressed-download](bugs/reboot-resets-a-compressed-download.md) | fixed | availability | 2 |
| [rebuild-doubts-pages-of-a-round-size](bugs/rebuild-doubts-pages-of-a-round-size.md) | fixed | availability | 2 |
| [undo-from-a-kept-file-is-refused](bugs/undo-from-a-kept-file-is-refused.md) | fixed | availability | 2 |
| [upgrade-holds-back-plain-tex](bugs/upgrade-holds-back-plain-tex.md) | fixed | availability | 2 |
| [zip-of-many-files-fills-the-router](bugs/zip-of-many-files-fills-the-router.md) | fixed | availability | 2 |
| [long-header-asks-for-declined-upload](bugs/long-header-asks-for-declined-upload.md) | fixed | availability | 3 |
| [long-text-is-not-compressed](bugs/long-text-is-not-compressed.md) | fixed | availability | 3 |
| [markdown-searches-without-end](bugs/markdown-searches-without-end.md) | fixed | availability | 3 |
| [mirror-misses-overwritten-file](bugs/mirror-misses-overwritten-file.md) | fixed | availability | 3 |
| [new-film-makes-each-request-wait](bugs/new-film-makes-each-request-wait.md) | fixed | availability | 3 |
| [newer-claim-resets-folder-connections](bugs/newer-claim-resets-folder-connections.md) | fixed | availability | 3 |
| [rebuild-with-shorter-page-is-refused](bugs/rebuild-with-shorter-page-is-refused.md) | fixed | availability | 3 |
| [several-ranges-are-not-taken-over](bugs/several-ranges-are-not-taken-over.md) | fixed | availability | 3 |
| [stalled-disk-resets-in-place-of-503](bugs/stalled-disk-resets-in-place-of-503.md) | fixed | availability | 3 |

## Browsers and the home page

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [link-in-a-body](bugs/link-in-a-body.md) | open | exposure | 2 |
| [saved-page-needs-the-extension](bugs/saved-page-needs-the-extension.md) | open | wrong answer | 3 |
| [chromium-fails-at-some-sites](bugs/chromium-fails-at-some-sites.md) | open | availability | 3 |
| [new-address-stalls-chromium](bugs/new-address-stalls-chromium.md) | open | availability | 3 |
| [sandboxed-page-loses-its-parts](bugs/sandboxed-page-loses-its-parts.md) | open | availability | 3 |
| [second-port-leaves-forms-unnamed](bugs/second-port-leaves-forms-unnamed.md) | open | availability | 3 |
| [busy-cookie-stops-saving-bookmarks](bugs/busy-cookie-stops-saving-bookmarks.md) | fixed | lost data | 2 |
| [unreadable-profile-loses-bookmarks](bugs/unreadable-profile-loses-bookmarks.md) | fixed | lost data | 3 |
| [away-page-lends-a-login](bugs/away-page-lends-a-login.md) | fixed | exposure | 1 |
| [firefox-starts-the-mail-program](bugs/firefox-starts-the-mail-program.md) | fixed | exposure | 1 |
| [guest-window-gives-away-the-link](bugs/guest-window-gives-away-the-link.md) | fixed | exposure | 1 |
| [incognito-starts-the-mail-program](bugs/incognito-starts-the-mail-program.md) | fixed | exposure | 1 |
| [link-leaves-by-the-readers-machine](bugs/link-leaves-by-the-readers-machine.md) | fixed | exposure | 1 |
| [page-reads-the-readers-address](bugs/page-reads-the-readers-address.md) | fixed | exposure | 1 |
| [page-starts-the-mail-program](bugs/page-starts-the-mail-program.md) | fixed | exposure | 1 |
| [alias-marks-a-private-window](bugs/alias-marks-a-private-window.md) | fixed | exposure | 2 |
| [away-page-changes-the-address](bugs/away-page-changes-the-address.md) | fixed | exposure | 2 |
| [certificate-reaches-an-alias](bugs/certificate-reaches-an-alias.md) | fixed | exposure | 2 |
| [crashed-tab-leaves-the-link](bugs/crashed-tab-leaves-the-link.md) | fixed | exposure | 2 |
| [firefox-download-leaves-the-link](bugs/firefox-download-leaves-the-link.md) | fixed | exposure | 2 |
| [inbox-form-checks-nothing](bugs/inbox-form-checks-nothing.md) | fixed | exposure | 2 |
| [page-saves-files-unasked](bugs/page-saves-files-unasked.md) | fixed | exposure | 2 |
| [policy-report-carries-the-link](bugs/policy-report-carries-the-link.md) | fixed | exposure | 2 |
| [release-button-lets-out-a-later-edit](bugs/release-button-lets-out-a-later-edit.md) | fixed | exposure | 2 |
| [https-site-hears-links](bugs/https-site-hears-links.md) | fixed | exposure | 3 |
| [link-in-a-body-reaches-the-program](bugs/link-in-a-body-reaches-the-program.md) | fixed | exposure | 3 |
| [refusal-page-fetches-an-aliass-icon](bugs/refusal-page-fetches-an-aliass-icon.md) | fixed | exposure | 3 |
| [saved-page-reaches-another-alias](bugs/saved-page-reaches-another-alias.md) | fixed | exposure | 3 |
| [double-click-denies-what-was-done](bugs/double-click-denies-what-was-done.md) | fixed | wrong answer | 1 |
| [firefox-saves-the-error-as-the-file](bugs/firefox-saves-the-error-as-the-file.md) | fixed | wrong answer | 1 |
| [home-page-calls-a-served-site-offline](bugs/home-page-calls-a-served-site-offline.md) | fixed | wrong answer | 1 |
| [home-page-rewords-names](bugs/home-page-rewords-names.md) | fixed | wrong answer | 1 |
| [away-page-replays-an-old-header](bugs/away-page-replays-an-old-header.md) | fixed | wrong answer | 2 |
| [firefox-takes-cut-answer-for-whole](bugs/firefox-takes-cut-answer-for-whole.md) | fixed | wrong answer | 2 |
| [saved-page-lacks-its-pictures](bugs/saved-page-lacks-its-pictures.md) | fixed | wrong answer | 2 |
| [serve-that-site-takes-a-full-folder](bugs/serve-that-site-takes-a-full-folder.md) | fixed | wrong answer | 2 |
| [home-page-lesser-faults](bugs/home-page-lesser-faults.md) | fixed | wrong answer | 3 |
| [home-page-says-an-absent-router-serves](bugs/home-page-says-an-absent-router-serves.md) | fixed | wrong answer | 3 |
| [nickname-drops-the-path](bugs/nickname-drops-the-path.md) | fixed | wrong answer | 3 |
| [away-page-sticks-at-a-heading](bugs/away-page-sticks-at-a-heading.md) | fixed | crash or hang | 2 |
| [alias-shuts-out-a-sites-other-port](bugs/alias-shuts-out-a-sites-other-port.md) | fixed | availability | 2 |
| [short-link-loses-its-forms](bugs/short-link-loses-its-forms.md) | fixed | availability | 2 |
| [take-it-off-takes-off-another-site](bugs/take-it-off-takes-off-another-site.md) | fixed | availability | 2 |
| [alias-needs-cookies](bugs/alias-needs-cookies.md) | fixed | availability | 3 |
| [away-page-stops-trying](bugs/away-page-stops-trying.md) | fixed | availability | 3 |
| [browsers-visit-is-kept-apart](bugs/browsers-visit-is-kept-apart.md) | fixed | availability | 3 |
| [chromium-blocks-downloads](bugs/chromium-blocks-downloads.md) | fixed | availability | 3 |

## Programs and the web layer

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [namespaced-router-leaves-visitors-nameless](bugs/namespaced-router-leaves-visitors-nameless.md) | open | exposure | 3 |
| [old-link-reaches-a-name-server](bugs/old-link-reaches-a-name-server.md) | open | exposure | 3 |
| [stalled-downloads-fill-the-kernel](bugs/stalled-downloads-fill-the-kernel.md) | open | crash or hang | 3 |
| [second-outage-resets-an-answer](bugs/second-outage-resets-an-answer.md) | open | availability | 2 |
| [uploads-crawl-on-overloaded-links](bugs/uploads-crawl-on-overloaded-links.md) | open | availability | 2 |
| [answer-at-a-private-pages-name-is-refused](bugs/answer-at-a-private-pages-name-is-refused.md) | open | availability | 3 |
| [first-word-get-resets-a-stream](bugs/first-word-get-resets-a-stream.md) | open | availability | 3 |
| [late-holder-finishes-no-answer](bugs/late-holder-finishes-no-answer.md) | open | availability | 3 |
| [slow-holder-finishes-no-answer](bugs/slow-holder-finishes-no-answer.md) | open | availability | 3 |
| [proxy-trusts-the-client](bugs/proxy-trusts-the-client.md) | not shown | exposure | 2 |
| [download-fell-silent-under-faults](bugs/download-fell-silent-under-faults.md) | not shown | availability | 3 |
| [stop-hangs-a-download](bugs/stop-hangs-a-download.md) | not shown | availability | 3 |
| [added-close-cuts-accepted-upload](bugs/added-close-cuts-accepted-upload.md) | fixed | lost data | 1 |
| [connect-cuts-upload-and-succeeds](bugs/connect-cuts-upload-and-succeeds.md) | fixed | lost data | 1 |
| [curl-upload-is-cut-and-succeeds](bugs/curl-upload-is-cut-and-succeeds.md) | fixed | lost data | 1 |
| [new-reader-holes-upload-to-old-site](bugs/new-reader-holes-upload-to-old-site.md) | fixed | lost data | 1 |
| [takeover-drops-accepted-upload](bugs/takeover-drops-accepted-upload.md) | fixed | lost data | 1 |
| [unix-socket-cut-upload-looks-whole](bugs/unix-socket-cut-upload-looks-whole.md) | fixed | lost data | 1 |
| [unix-socket-cut-upload](bugs/unix-socket-cut-upload.md) | fixed | lost data | 1 |
| [connect-loses-second-request](bugs/connect-loses-second-request.md) | fixed | lost data | 2 |
| [late-upload-is-refused-after-success](bugs/late-upload-is-refused-after-success.md) | fixed | lost data | 2 |
| [reader-header-closes-behind-an-upload](bugs/reader-header-closes-behind-an-upload.md) | fixed | lost data | 2 |
| [remote-program-takes-upload](bugs/remote-program-takes-upload.md) | fixed | lost data | 3 |
| [folded-line-opens-private-page](bugs/folded-line-opens-private-page.md) | fixed | exposure | 1 |
| [link-in-query-reaches-the-log](bugs/link-in-query-reaches-the-log.md) | fixed | exposure | 1 |
| [picture-answers-for-another-site](bugs/picture-answers-for-another-site.md) | fixed | exposure | 1 |
| [ping-tells-the-provider](bugs/ping-tells-the-provider.md) | fixed | exposure | 1 |
| [private-page-behind-password](bugs/private-page-behind-password.md) | fixed | exposure | 1 |
| [reader-forged-after-an-upgrade](bugs/reader-forged-after-an-upgrade.md) | fixed | exposure | 1 |
| [request-passes-unread](bugs/request-passes-unread.md) | fixed | exposure | 1 |
| [roots-router-leaves-visitors-nameless](bugs/roots-router-leaves-visitors-nameless.md) | fixed | exposure | 1 |
| [ssh-outside-the-mesh-is-published](bugs/ssh-outside-the-mesh-is-published.md) | fixed | exposure | 1 |
| [status-page-of-another-host-name](bugs/status-page-of-another-host-name.md) | fixed | exposure | 1 |
| [visitors-come-from-loopback](bugs/visitors-come-from-loopback.md) | fixed | exposure | 1 |
| [wrapped-phpinfo-is-published](bugs/wrapped-phpinfo-is-published.md) | fixed | exposure | 1 |
| [busy-tls-server-is-let-through](bugs/busy-tls-server-is-let-through.md) | fixed | exposure | 2 |
| [forward-on-a-published-port](bugs/forward-on-a-published-port.md) | fixed | exposure | 2 |
| [h2c-upgrade-takes-other-sites-requests](bugs/h2c-upgrade-takes-other-sites-requests.md) | fixed | exposure | 2 |
| [http2-logs-the-link](bugs/http2-logs-the-link.md) | fixed | exposure | 2 |
| [link-reaches-a-name-server](bugs/link-reaches-a-name-server.md) | fixed | exposure | 2 |
| [private-page-served-for-a-minute](bugs/private-page-served-for-a-minute.md) | fixed | exposure | 2 |
| [private-page-under-tls](bugs/private-page-under-tls.md) | fixed | exposure | 2 |
| [reader-header-guesses-at-uploads](bugs/reader-header-guesses-at-uploads.md) | fixed | exposure | 2 |
| [search-domain-tells-the-provider](bugs/search-domain-tells-the-provider.md) | fixed | exposure | 2 |
| [second-router-takes-form-beside-first](bugs/second-router-takes-form-beside-first.md) | fixed | exposure | 2 |
| [seizure-reads-a-query](bugs/seizure-reads-a-query.md) | fixed | exposure | 2 |
| [tun-lends-link-to-bound-socket](bugs/tun-lends-link-to-bound-socket.md) | fixed | exposure | 2 |
| [tun-restart-tells-nickname](bugs/tun-restart-tells-nickname.md) | fixed | exposure | 2 |
| [lan-address-publishes-the-routers-ports](bugs/lan-address-publishes-the-routers-ports.md) | fixed | exposure | 3 |
| [other-users-ping-an-unlisted-site](bugs/other-users-ping-an-unlisted-site.md) | fixed | exposure | 3 |
| [programs-look-visitors-up](bugs/programs-look-visitors-up.md) | fixed | exposure | 3 |
| [tun-nickname-spells-out-the-link](bugs/tun-nickname-spells-out-the-link.md) | fixed | exposure | 3 |
| [added-close-hides-cut-download](bugs/added-close-hides-cut-download.md) | fixed | wrong answer | 1 |
| [after-handshake-get-reaches-both](bugs/after-handshake-get-reaches-both.md) | fixed | wrong answer | 1 |
| [failed-relay-closes-cleanly](bugs/failed-relay-closes-cleanly.md) | fixed | wrong answer | 1 |
| [get-arrives-twice-by-its-name](bugs/get-arrives-twice-by-its-name.md) | fixed | wrong answer | 1 |
| [mesh-udp-ends-when-idle](bugs/mesh-udp-ends-when-idle.md) | fixed | wrong answer | 1 |
| [open-connection-stays-stale](bugs/open-connection-stays-stale.md) | fixed | wrong answer | 1 |
| [parked-stand-in-truncates-download](bugs/parked-stand-in-truncates-download.md) | fixed | wrong answer | 1 |
| [pipelined-post-runs-behind-a-close](bugs/pipelined-post-runs-behind-a-close.md) | fixed | wrong answer | 1 |
| [proxy-drops-header-and-post-repeats](bugs/proxy-drops-header-and-post-repeats.md) | fixed | wrong answer | 1 |
| [raw-stream-is-edited](bugs/raw-stream-is-edited.md) | fixed | wrong answer | 1 |
| [reader-header-repeats-post](bugs/reader-header-repeats-post.md) | fixed | wrong answer | 1 |
| [signed-cookie-is-rewritten](bugs/signed-cookie-is-rewritten.md) | fixed | wrong answer | 1 |
| [signed-token-is-rewritten-by-http2](bugs/signed-token-is-rewritten-by-http2.md) | fixed | wrong answer | 1 |
| [tun-visits-by-another-link](bugs/tun-visits-by-another-link.md) | fixed | wrong answer | 1 |
| [content-range-answers-for-another-site](bugs/content-range-answers-for-another-site.md) | fixed | wrong answer | 2 |
| [interim-answers-for-another-site](bugs/interim-answers-for-another-site.md) | fixed | wrong answer | 2 |
| [proxy-departs-from-http](bugs/proxy-departs-from-http.md) | fixed | wrong answer | 2 |
| [silent-websocket-changes-holder](bugs/silent-websocket-changes-holder.md) | fixed | wrong answer | 2 |
| [tun-nickname-takes-another-site](bugs/tun-nickname-takes-another-site.md) | fixed | wrong answer | 2 |
| [unix-socket-refuses-a-crowd](bugs/unix-socket-refuses-a-crowd.md) | fixed | wrong answer | 2 |
| [proxy-changes-the-address](bugs/proxy-changes-the-address.md) | fixed | wrong answer | 3 |
| [second-continue-answers-for-another-site](bugs/second-continue-answers-for-another-site.md) | fixed | wrong answer | 3 |
| [unsafe-get-travels-early](bugs/unsafe-get-travels-early.md) | fixed | wrong answer | 3 |
| [raw-stream-hangs](bugs/raw-stream-hangs.md) | fixed | crash or hang | 2 |
| [tun-hangup-hangs-programs](bugs/tun-hangup-hangs-programs.md) | fixed | crash or hang | 2 |
| [tun-leaves-many-connections-hanging](bugs/tun-leaves-many-connections-hanging.md) | fixed | crash or hang | 2 |
| [unfinished-headers-fill-a-holder](bugs/unfinished-headers-fill-a-holder.md) | fixed | crash or hang | 2 |
| [apache-keep-alive-spoils-takeover](bugs/apache-keep-alive-spoils-takeover.md) | fixed | availability | 2 |
| [blank-lines-count-as-requests](bugs/blank-lines-count-as-requests.md) | fixed | availability | 2 |
| [connection-never-moves-back](bugs/connection-never-moves-back.md) | fixed | availability | 2 |
| [console-page-is-reset](bugs/console-page-is-reset.md) | fixed | availability | 2 |
| [late-found-holder-gets-no-time](bugs/late-found-holder-gets-no-time.md) | fixed | availability | 2 |
| [leftover-502s-and-503s](bugs/leftover-502s-and-503s.md) | fixed | availability | 2 |
| [long-header-is-not-taken-over](bugs/long-header-is-not-taken-over.md) | fixed | availability | 2 |
| [lower-port-resets-downloads](bugs/lower-port-resets-downloads.md) | fixed | availability | 2 |
| [ordinary-words-shut-a-site](bugs/ordinary-words-shut-a-site.md) | fixed | availability | 2 |
| [page-fills-its-readers-router](bugs/page-fills-its-readers-router.md) | fixed | availability | 2 |
| [page-is-reset-by-its-name](bugs/page-is-reset-by-its-name.md) | fixed | availability | 2 |
| [parked-stand-in-resets-download](bugs/parked-stand-in-resets-download.md) | fixed | availability | 2 |
| [prose-is-refused-as-a-request](bugs/prose-is-refused-as-a-request.md) | fixed | availability | 2 |
| [question-breaks-web-servers](bugs/question-breaks-web-servers.md) | fixed | availability | 2 |
| [reader-header-spoils-takeover](bugs/reader-header-spoils-takeover.md) | fixed | availability | 2 |
| [reboot-resets-a-new-films-download](bugs/reboot-resets-a-new-films-download.md) | fixed | availability | 2 |
| [redirect-names-the-inner-port](bugs/redirect-names-the-inner-port.md) | fixed | availability | 2 |
| [request-is-taken-over-by-a-retired-holder](bugs/request-is-taken-over-by-a-retired-holder.md) | fixed | availability | 2 |
| [second-request-two-holders](bugs/second-request-two-holders.md) | fixed | availability | 2 |
| [takeover-resets-slow-reader](bugs/takeover-resets-slow-reader.md) | fixed | availability | 2 |
| [tls-program-is-refused-for-good](bugs/tls-program-is-refused-for-good.md) | fixed | availability | 2 |
| [tun-nickname-sticks](bugs/tun-nickname-sticks.md) | fixed | availability | 2 |
| [udp-stays-with-a-lost-program](bugs/udp-stays-with-a-lost-program.md) | fixed | availability | 2 |
| [visitor-changes-address-and-is-logged-out](bugs/visitor-changes-address-and-is-logged-out.md) | fixed | availability | 2 |
| [busy-site-resets-its-console-page](bugs/busy-site-resets-its-console-page.md) | fixed | availability | 3 |
| [digest-site-resets-readers](bugs/digest-site-resets-readers.md) | fixed | availability | 3 |
| [doubled-first-get-blocks-takeover](bugs/doubled-first-get-blocks-takeover.md) | fixed | availability | 3 |
| [final-dot-keeps-the-bare-name](bugs/final-dot-keeps-the-bare-name.md) | fixed | availability | 3 |
| [form-leaves-its-visit](bugs/form-leaves-its-visit.md) | fixed | availability | 3 |
| [header-in-pieces-holds-the-router](bugs/header-in-pieces-holds-the-router.md) | fixed | availability | 3 |
| [kept-connections-silent-for-54s](bugs/kept-connections-silent-for-54s.md) | fixed | availability | 3 |
| [orderly-reboot-resets-download](bugs/orderly-reboot-resets-download.md) | fixed | availability | 3 |
| [outage-ends-request-to-folder](bugs/outage-ends-request-to-folder.md) | fixed | availability | 3 |
| [page-behind-a-form-hangs](bugs/page-behind-a-form-hangs.md) | fixed | availability | 3 |
| [proxy-turns-compression-off](bugs/proxy-turns-compression-off.md) | fixed | availability | 3 |
| [reader-header-502-on-idle-connection](bugs/reader-header-502-on-idle-connection.md) | fixed | availability | 3 |
| [reset-waits-for-a-slow-answer](bugs/reset-waits-for-a-slow-answer.md) | fixed | availability | 3 |
| [restart-resets-a-slowly-read-download](bugs/restart-resets-a-slowly-read-download.md) | fixed | availability | 3 |
| [second-outage-is-not-taken-over](bugs/second-outage-is-not-taken-over.md) | fixed | availability | 3 |
| [stop-outruns-a-busy-follower](bugs/stop-outruns-a-busy-follower.md) | fixed | availability | 3 |
| [two-brief-restarts-reset-udp](bugs/two-brief-restarts-reset-udp.md) | fixed | availability | 3 |

## Routes, sessions and hiding

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [cut-link-can-be-guessed](bugs/cut-link-can-be-guessed.md) | open | exposure | 2 |
| [floors-show-a-followers-absences](bugs/floors-show-a-followers-absences.md) | open | exposure | 2 |
| [guard-sends-pages-back-through-owner](bugs/guard-sends-pages-back-through-owner.md) | open | exposure | 2 |
| [rekeys-link-their-blocks](bugs/rekeys-link-their-blocks.md) | open | exposure | 2 |
| [first-answer-shows-a-slow-processor](bugs/first-answer-shows-a-slow-processor.md) | open | exposure | 3 |
| [followers-visits-name-a-holder](bugs/followers-visits-name-a-holder.md) | open | exposure | 3 |
| [friend-can-test-a-clocks-error](bugs/friend-can-test-a-clocks-error.md) | open | exposure | 3 |
| [friend-knows-a-page-by-its-size](bugs/friend-knows-a-page-by-its-size.md) | open | exposure | 3 |
| [hostile-friend-and-seizure-show-addresses](bugs/hostile-friend-and-seizure-show-addresses.md) | open | exposure | 3 |
| [minted-doors-see-more](bugs/minted-doors-see-more.md) | open | exposure | 3 |
| [old-key-lists-show-which-link](bugs/old-key-lists-show-which-link.md) | open | exposure | 3 |
| [overwhelmed-guard-is-left](bugs/overwhelmed-guard-is-left.md) | open | exposure | 3 |
| [patient-observers-name-an-owner](bugs/patient-observers-name-an-owner.md) | open | exposure | 3 |
| [revoked-reader-learns-of-changes](bugs/revoked-reader-learns-of-changes.md) | open | exposure | 3 |
| [sites-of-one-owner-are-linked](bugs/sites-of-one-owner-are-linked.md) | open | exposure | 3 |
| [sites-recognise-a-reader](bugs/sites-recognise-a-reader.md) | open | exposure | 3 |
| [trips-show-which-routers-keep-keys](bugs/trips-show-which-routers-keep-keys.md) | open | exposure | 3 |
| [visitors-name-an-owner](bugs/visitors-name-an-owner.md) | open | exposure | 3 |
| [wrong-pass-reaches-a-program](bugs/wrong-pass-reaches-a-program.md) | open | exposure | 3 |
| [get-arrives-twice](bugs/get-arrives-twice.md) | open | wrong answer | 3 |
| [restarted-herald-closes-a-port](bugs/restarted-herald-closes-a-port.md) | open | wrong answer | 3 |
| [unnoticed-pause-stretches-a-lease](bugs/unnoticed-pause-stretches-a-lease.md) | open | wrong answer | 3 |
| [big-owner-fails-pages](bugs/big-owner-fails-pages.md) | open | availability | 1 |
| [capped-owner-keeps-cut-off-guard](bugs/capped-owner-keeps-cut-off-guard.md) | open | availability | 2 |
| [crowds-plan-fails](bugs/crowds-plan-fails.md) | open | availability | 2 |
| [downloads-fail-on-home-uplinks](bugs/downloads-fail-on-home-uplinks.md) | open | availability | 2 |
| [many-links-keep-a-slow-router-from-serving](bugs/many-links-keep-a-slow-router-from-serving.md) | open | availability | 2 |
| [one-steady-router-cannot-serve-alone](bugs/one-steady-router-cannot-serve-alone.md) | open | availability | 2 |
| [stalling-friend-delays-the-start](bugs/stalling-friend-delays-the-start.md) | open | availability | 2 |
| [waking-waits-20s](bugs/waking-waits-20s.md) | open | availability | 2 |
| [asking-can-cost-over-a-gigabyte](bugs/asking-can-cost-over-a-gigabyte.md) | open | availability | 3 |
| [clock-step-darkens-a-site](bugs/clock-step-darkens-a-site.md) | open | availability | 3 |
| [crowd-exceeds-one-leg](bugs/crowd-exceeds-one-leg.md) | open | availability | 3 |
| [dead-route-outlives-its-bound](bugs/dead-route-outlives-its-bound.md) | open | availability | 3 |
| [flood-pushes-a-new-owner-out](bugs/flood-pushes-a-new-owner-out.md) | open | availability | 3 |
| [hostile-guards-keep-a-site-down](bugs/hostile-guards-keep-a-site-down.md) | open | availability | 3 |
| [minter-outspends-members](bugs/minter-outspends-members.md) | open | availability | 3 |
| [patient-minter-becomes-the-arbiters](bugs/patient-minter-becomes-the-arbiters.md) | open | availability | 3 |
| [slow-downloads-fill-the-readers-router](bugs/slow-downloads-fill-the-readers-router.md) | open | availability | 3 |
| [slow-program-takes-in-a-crowd](bugs/slow-program-takes-in-a-crowd.md) | open | availability | 3 |
| [leak-tests-miss-small-leaks](bugs/leak-tests-miss-small-leaks.md) | open | checks | 3 |
| [island-shows-its-owners](bugs/island-shows-its-owners.md) | limit | exposure | 3 |
| [long-silent-friend-hides-a-rekey](bugs/long-silent-friend-hides-a-rekey.md) | limit | wrong answer | 2 |
| [router-vanished](bugs/router-vanished.md) | not shown | crash or hang | 2 |
| [split-fails-hundreds-of-pages](bugs/split-fails-hundreds-of-pages.md) | not shown | availability | 1 |
| [split-fails-pages](bugs/split-fails-pages.md) | not shown | availability | 2 |
| [hot-split-2-is-slow](bugs/hot-split-2-is-slow.md) | not shown | availability | 3 |
| [owner-of-3000-sites-exceeds-its-budget](bugs/owner-of-3000-sites-exceeds-its-budget.md) | not shown | availability | 3 |
| [connect-succeeds-after-an-early-reset](bugs/connect-succeeds-after-an-early-reset.md) | fixed | lost data | 1 |
| [connect-succeeds-after-a-break](bugs/connect-succeeds-after-a-break.md) | fixed | lost data | 2 |
| [orders-locate-owner-and-reader](bugs/orders-locate-owner-and-reader.md) | fixed | exposure | 1 |
| [tiny-mesh-trusts-an-unconfirmed-friend](bugs/tiny-mesh-trusts-an-unconfirmed-friend.md) | fixed | exposure | 1 |
| [wrong-pass-reads-pages](bugs/wrong-pass-reads-pages.md) | fixed | exposure | 1 |
| [caught-up-without-notices](bugs/caught-up-without-notices.md) | fixed | exposure | 2 |
| [day-keys-lapse](bugs/day-keys-lapse.md) | fixed | exposure | 2 |
| [dead-blocks-show-a-second-entry](bugs/dead-blocks-show-a-second-entry.md) | fixed | exposure | 2 |
| [door-key-opens-recorded-legs](bugs/door-key-opens-recorded-legs.md) | fixed | exposure | 2 |
| [first-beacon-shows-a-wrong-date](bugs/first-beacon-shows-a-wrong-date.md) | fixed | exposure | 2 |
| [flood-moves-guard](bugs/flood-moves-guard.md) | fixed | exposure | 2 |
| [heal-changes-first-hops](bugs/heal-changes-first-hops.md) | fixed | exposure | 2 |
| [hellos-outlive-their-day](bugs/hellos-outlive-their-day.md) | fixed | exposure | 2 |
| [inner-gate-vanishes](bugs/inner-gate-vanishes.md) | fixed | exposure | 2 |
| [one-leg-leaves-by-forbidden-friend](bugs/one-leg-leaves-by-forbidden-friend.md) | fixed | exposure | 2 |
| [other-holders-gate-moves-a-guard](bugs/other-holders-gate-moves-a-guard.md) | fixed | exposure | 2 |
| [own-new-site-is-too-fast](bugs/own-new-site-is-too-fast.md) | fixed | exposure | 2 |
| [part-of-a-link-reads-pages](bugs/part-of-a-link-reads-pages.md) | fixed | exposure | 2 |
| [reader-floods-past-the-guards-window](bugs/reader-floods-past-the-guards-window.md) | fixed | exposure | 2 |
| [refused-own-visit-leaves-home](bugs/refused-own-visit-leaves-home.md) | fixed | exposure | 2 |
| [second-routers-link-remove-waits-for-nobody](bugs/second-routers-link-remove-waits-for-nobody.md) | fixed | exposure | 2 |
| [seizure-reads-link-and-path](bugs/seizure-reads-link-and-path.md) | fixed | exposure | 2 |
| [shelves-show-what-others-read](bugs/shelves-show-what-others-read.md) | fixed | exposure | 2 |
| [short-routes-locate-a-reader](bugs/short-routes-locate-a-reader.md) | fixed | exposure | 2 |
| [short-routes-locate-an-owner](bugs/short-routes-locate-an-owner.md) | fixed | exposure | 2 |
| [swallowed-controls-move-an-entry](bugs/swallowed-controls-move-an-entry.md) | fixed | exposure | 2 |
| [wrong-date-keeps-links-readable](bugs/wrong-date-keeps-links-readable.md) | fixed | exposure | 2 |
| [arbiters-name-a-restarted-follower](bugs/arbiters-name-a-restarted-follower.md) | fixed | exposure | 3 |
| [doors-reply-is-a-byte-shorter](bugs/doors-reply-is-a-byte-shorter.md) | fixed | exposure | 3 |
| [embedded-request-begins-a-visit](bugs/embedded-request-begins-a-visit.md) | fixed | exposure | 3 |
| [hostile-leg-tricks](bugs/hostile-leg-tricks.md) | fixed | exposure | 3 |
| [log-names-second-router](bugs/log-names-second-router.md) | fixed | exposure | 3 |
| [no-legs-ignores-first-hop-friends](bugs/no-legs-ignores-first-hop-friends.md) | fixed | exposure | 3 |
| [partly-shelved-answer-shows-its-size](bugs/partly-shelved-answer-shows-its-size.md) | fixed | exposure | 3 |
| [revoked-reader-can-look-for-the-owner](bugs/revoked-reader-can-look-for-the-owner.md) | fixed | exposure | 3 |
| [revoked-reader-fetches-known-pieces](bugs/revoked-reader-fetches-known-pieces.md) | fixed | exposure | 3 |
| [visits-are-linked](bugs/visits-are-linked.md) | fixed | exposure | 3 |
| [get-reaches-one-holder-twice](bugs/get-reaches-one-holder-twice.md) | fixed | wrong answer | 1 |
| [lone-follower-resets](bugs/lone-follower-resets.md) | fixed | wrong answer | 1 |
| [long-sleep-repeats-a-get](bugs/long-sleep-repeats-a-get.md) | fixed | wrong answer | 1 |
| [silent-friend-hides-a-rekey](bugs/silent-friend-hides-a-rekey.md) | fixed | wrong answer | 1 |
| [abandoned-takeover-repeats-a-get](bugs/abandoned-takeover-repeats-a-get.md) | fixed | wrong answer | 2 |
| [doctor-passes-behind-capped-friend](bugs/doctor-passes-behind-capped-friend.md) | fixed | wrong answer | 2 |
| [replaced-router-gives-out-a-dead-link](bugs/replaced-router-gives-out-a-dead-link.md) | fixed | wrong answer | 2 |
| [returning-neighbours-end-catching-up](bugs/returning-neighbours-end-catching-up.md) | fixed | wrong answer | 2 |
| [set-clock-excuses-the-next-pause](bugs/set-clock-excuses-the-next-pause.md) | fixed | wrong answer | 2 |
| [third-pause-starts-no-catch-up](bugs/third-pause-starts-no-catch-up.md) | fixed | wrong answer | 2 |
| [witnesses-repeat-a-wrong-time](bugs/witnesses-repeat-a-wrong-time.md) | fixed | wrong answer | 2 |
| [arbiter-on-an-old-disk-votes](bugs/arbiter-on-an-old-disk-votes.md) | fixed | wrong answer | 3 |
| [empty-neighbours-end-catching-up](bugs/empty-neighbours-end-catching-up.md) | fixed | wrong answer | 3 |
| [go-reads-eof-when-the-router-stops](bugs/go-reads-eof-when-the-router-stops.md) | fixed | wrong answer | 3 |
| [late-takeover-repeats-a-stray-request](bugs/late-takeover-repeats-a-stray-request.md) | fixed | wrong answer | 3 |
| [old-disk-and-clock-repeat-a-get](bugs/old-disk-and-clock-repeat-a-get.md) | fixed | wrong answer | 3 |
| [rekey-repeats-a-get](bugs/rekey-repeats-a-get.md) | fixed | wrong answer | 3 |
| [takeover-repeats-a-stray-request](bugs/takeover-repeats-a-stray-request.md) | fixed | wrong answer | 3 |
| [vanished-readers-count-as-a-crowd](bugs/vanished-readers-count-as-a-crowd.md) | fixed | wrong answer | 3 |
| [wrong-time-sticks](bugs/wrong-time-sticks.md) | fixed | wrong answer | 3 |
| [wrong-witnesses-allow-a-replay](bugs/wrong-witnesses-allow-a-replay.md) | fixed | wrong answer | 3 |
| [gigabyte-connection-jams-a-site](bugs/gigabyte-connection-jams-a-site.md) | fixed | crash or hang | 1 |
| [early-reset-is-lost](bugs/early-reset-is-lost.md) | fixed | crash or hang | 2 |
| [full-site-keeps-visitors-waiting](bugs/full-site-keeps-visitors-waiting.md) | fixed | crash or hang | 2 |
| [newcomer-gets-neither-page-nor-refusal](bugs/newcomer-gets-neither-page-nor-refusal.md) | fixed | crash or hang | 2 |
| [restarted-program-is-never-asked-again](bugs/restarted-program-is-never-asked-again.md) | fixed | crash or hang | 2 |
| [steady-downloads-are-reset](bugs/steady-downloads-are-reset.md) | fixed | crash or hang | 2 |
| [wrong-pass-hangs](bugs/wrong-pass-hangs.md) | fixed | crash or hang | 3 |
| [capped-owner-never-saves-claim](bugs/capped-owner-never-saves-claim.md) | fixed | availability | 1 |
| [crowd-and-kill-take-50s](bugs/crowd-and-kill-take-50s.md) | fixed | availability | 1 |
| [first-hop-friend-never-used](bugs/first-hop-friend-never-used.md) | fixed | availability | 1 |
| [full-guard-leaves-new-sites-dark](bugs/full-guard-leaves-new-sites-dark.md) | fixed | availability | 1 |
| [honest-split-takes-50s](bugs/honest-split-takes-50s.md) | fixed | availability | 1 |
| [keyless-owner-floods-its-own-leg](bugs/keyless-owner-floods-its-own-leg.md) | fixed | availability | 1 |
| [lost-heralds-cost-13s](bugs/lost-heralds-cost-13s.md) | fixed | availability | 1 |
| [program-stays-unreachable](bugs/program-stays-unreachable.md) | fixed | availability | 1 |
| [restart-waits-for-every-link](bugs/restart-waits-for-every-link.md) | fixed | availability | 1 |
| [retired-holder-hides-first-holder](bugs/retired-holder-hides-first-holder.md) | fixed | availability | 1 |
| [revocation-shuts-a-site-without-a-guard](bugs/revocation-shuts-a-site-without-a-guard.md) | fixed | availability | 1 |
| [revoked-connections-linger](bugs/revoked-connections-linger.md) | fixed | availability | 1 |
| [revoked-reader-hides-first-holder](bugs/revoked-reader-hides-first-holder.md) | fixed | availability | 1 |
| [all-guards-refuses-beside-second-holder](bugs/all-guards-refuses-beside-second-holder.md) | fixed | availability | 2 |
| [cap-takes-down-site-with-no-legs](bugs/cap-takes-down-site-with-no-legs.md) | fixed | availability | 2 |
| [capped-owner-keeps-smaller-part](bugs/capped-owner-keeps-smaller-part.md) | fixed | availability | 2 |
| [closed-port-passes-for-unreachable](bugs/closed-port-passes-for-unreachable.md) | fixed | availability | 2 |
| [copy-is-always-due](bugs/copy-is-always-due.md) | fixed | availability | 2 |
| [download-waits-behind-copy](bugs/download-waits-behind-copy.md) | fixed | availability | 2 |
| [ended-go-program-refuses-visitors](bugs/ended-go-program-refuses-visitors.md) | fixed | availability | 2 |
| [first-hop-restart-is-late](bugs/first-hop-restart-is-late.md) | fixed | availability | 2 |
| [first-visit-after-an-old-disk-is-slow](bugs/first-visit-after-an-old-disk-is-slow.md) | fixed | availability | 2 |
| [flapping-router-keeps-its-traffic](bugs/flapping-router-keeps-its-traffic.md) | fixed | availability | 2 |
| [followers-delay-resuming](bugs/followers-delay-resuming.md) | fixed | availability | 2 |
| [full-relay-has-pages-sent-again](bugs/full-relay-has-pages-sent-again.md) | fixed | availability | 2 |
| [hiccups-darken-a-first-hop-site](bugs/hiccups-darken-a-first-hop-site.md) | fixed | availability | 2 |
| [interrupted-closing-shuts-second-router](bugs/interrupted-closing-shuts-second-router.md) | fixed | availability | 2 |
| [key-lists-fill-a-big-owners-leg](bugs/key-lists-fill-a-big-owners-leg.md) | fixed | availability | 2 |
| [late-after-long-outage](bugs/late-after-long-outage.md) | fixed | availability | 2 |
| [long-polls-fill-a-busy-site](bugs/long-polls-fill-a-busy-site.md) | fixed | availability | 2 |
| [many-followers-hide-first-holder](bugs/many-followers-hide-first-holder.md) | fixed | availability | 2 |
| [minter-delays-rekeys](bugs/minter-delays-rekeys.md) | fixed | availability | 2 |
| [newcomer-is-dark-on-the-larger-side](bugs/newcomer-is-dark-on-the-larger-side.md) | fixed | availability | 2 |
| [one-leg-keeps-lossy-allowed-friend](bugs/one-leg-keeps-lossy-allowed-friend.md) | fixed | availability | 2 |
| [open-connections-shut-out-newcomers](bugs/open-connections-shut-out-newcomers.md) | fixed | availability | 2 |
| [overtaken-downloads-are-evicted](bugs/overtaken-downloads-are-evicted.md) | fixed | availability | 2 |
| [own-router-refuses-ended-program](bugs/own-router-refuses-ended-program.md) | fixed | availability | 2 |
| [own-router-refuses-lost-folder](bugs/own-router-refuses-lost-folder.md) | fixed | availability | 2 |
| [paused-downloads-lost](bugs/paused-downloads-lost.md) | fixed | availability | 2 |
| [refusal-lost-resets-reader](bugs/refusal-lost-resets-reader.md) | fixed | availability | 2 |
| [rekey-resets-a-get](bugs/rekey-resets-a-get.md) | fixed | availability | 2 |
| [retirement-resets-a-new-request](bugs/retirement-resets-a-new-request.md) | fixed | availability | 2 |
| [retiring-a-holder-resets-everybody](bugs/retiring-a-holder-resets-everybody.md) | fixed | availability | 2 |
| [return-plan-answers-late](bugs/return-plan-answers-late.md) | fixed | availability | 2 |
| [saving-a-claim-has-no-bound](bugs/saving-a-claim-has-no-bound.md) | fixed | availability | 2 |
| [shelf-abuse](bugs/shelf-abuse.md) | fixed | availability | 2 |
| [shelf-resume-resets](bugs/shelf-resume-resets.md) | fixed | availability | 2 |
| [short-upload-waits](bugs/short-upload-waits.md) | fixed | availability | 2 |
| [site-stays-full-after-a-crowd](bugs/site-stays-full-after-a-crowd.md) | fixed | availability | 2 |
| [slow-holder-is-taken-for-lost](bugs/slow-holder-is-taken-for-lost.md) | fixed | availability | 2 |
| [slow-line-return](bugs/slow-line-return.md) | fixed | availability | 2 |
| [slow-steady-download-from-a-web-server](bugs/slow-steady-download-from-a-web-server.md) | fixed | availability | 2 |
| [small-pdf-fills-the-router](bugs/small-pdf-fills-the-router.md) | fixed | availability | 2 |
| [stray-hello-spoils-a-takeover](bugs/stray-hello-spoils-a-takeover.md) | fixed | availability | 2 |
| [two-moved-routers-shut-every-door](bugs/two-moved-routers-shut-every-door.md) | fixed | availability | 2 |
| [two-rekeys-fail-a-get](bugs/two-rekeys-fail-a-get.md) | fixed | availability | 2 |
| [wrong-clock-locks-out-without-witnesses](bugs/wrong-clock-locks-out-without-witnesses.md) | fixed | availability | 2 |
| [black-hole-keeps-an-owner-out](bugs/black-hole-keeps-an-owner-out.md) | fixed | availability | 3 |
| [busy-reader-crawls-without-heralds](bugs/busy-reader-crawls-without-heralds.md) | fixed | availability | 3 |
| [choosy-entry-keeps-a-reader-out](bugs/choosy-entry-keeps-a-reader-out.md) | fixed | availability | 3 |
| [closed-port-takes-four-round-trips](bugs/closed-port-takes-four-round-trips.md) | fixed | availability | 3 |
| [dead-routes-outrun-their-retractions](bugs/dead-routes-outrun-their-retractions.md) | fixed | availability | 3 |
| [dead-streams-hold-up-a-busy-site](bugs/dead-streams-hold-up-a-busy-site.md) | fixed | availability | 3 |
| [door-stays-shut-after-a-later-release](bugs/door-stays-shut-after-a-later-release.md) | fixed | availability | 3 |
| [followers-delay-a-closed-port](bugs/followers-delay-a-closed-port.md) | fixed | availability | 3 |
| [frozen-router-keeps-its-slow-clock](bugs/frozen-router-keeps-its-slow-clock.md) | fixed | availability | 3 |
| [herald-forgets-tether-that-it-lists](bugs/herald-forgets-tether-that-it-lists.md) | fixed | availability | 3 |
| [hiccups-move-traffic-to-a-narrow-friend](bugs/hiccups-move-traffic-to-a-narrow-friend.md) | fixed | availability | 3 |
| [idle-data](bugs/idle-data.md) | fixed | availability | 3 |
| [long-outage](bugs/long-outage.md) | fixed | availability | 3 |
| [lost-lock-slows-a-site-for-days](bugs/lost-lock-slows-a-site-for-days.md) | fixed | availability | 3 |
| [misses-fill-a-holder](bugs/misses-fill-a-holder.md) | fixed | availability | 3 |
| [moved-router-needs-both-friends-at-once](bugs/moved-router-needs-both-friends-at-once.md) | fixed | availability | 3 |
| [new-site-waits-behind-other-sites-keys](bugs/new-site-waits-behind-other-sites-keys.md) | fixed | availability | 3 |
| [one-entry-opens-no-shelves](bugs/one-entry-opens-no-shelves.md) | fixed | availability | 3 |
| [outage-over-a-retirement-resets](bugs/outage-over-a-retirement-resets.md) | fixed | availability | 3 |
| [paused-reader-loses-its-hello](bugs/paused-reader-loses-its-hello.md) | fixed | availability | 3 |
| [reader-asks-too-late-after-a-catch-up](bugs/reader-asks-too-late-after-a-catch-up.md) | fixed | availability | 3 |
| [reflected-probe-passes](bugs/reflected-probe-passes.md) | fixed | availability | 3 |
| [reinstalled-routers-darken-a-small-mesh](bugs/reinstalled-routers-darken-a-small-mesh.md) | fixed | availability | 3 |
| [retirement-ends-a-takeover-under-way](bugs/retirement-ends-a-takeover-under-way.md) | fixed | availability | 3 |
| [retirement-hangs-a-followers-look](bugs/retirement-hangs-a-followers-look.md) | fixed | availability | 3 |
| [retirement-stops-a-takeover](bugs/retirement-stops-a-takeover.md) | fixed | availability | 3 |
| [retirement-strands-a-new-post](bugs/retirement-strands-a-new-post.md) | fixed | availability | 3 |
| [returning-friends-darken-a-site](bugs/returning-friends-darken-a-site.md) | fixed | availability | 3 |
| [revoked-reader-misses-its-reset](bugs/revoked-reader-misses-its-reset.md) | fixed | availability | 3 |
| [second-claim-resets-connections](bugs/second-claim-resets-connections.md) | fixed | availability | 3 |
| [short-download-waits-for-long-ones](bugs/short-download-waits-for-long-ones.md) | fixed | availability | 3 |
| [shortcut-outlives-its-guard](bugs/shortcut-outlives-its-guard.md) | fixed | availability | 3 |
| [site-aims-readers-at-a-shelf](bugs/site-aims-readers-at-a-shelf.md) | fixed | availability | 3 |
| [sleeping-site-fills-its-guards](bugs/sleeping-site-fills-its-guards.md) | fixed | availability | 3 |
| [slow-readers-hold-up-others](bugs/slow-readers-hold-up-others.md) | fixed | availability | 3 |
| [trickle-sends-many-hellos](bugs/trickle-sends-many-hellos.md) | fixed | availability | 3 |
| [used-connection-stays-a-run](bugs/used-connection-stays-a-run.md) | fixed | availability | 3 |
| [woken-router-catches-up-twice](bugs/woken-router-catches-up-twice.md) | fixed | availability | 3 |
| [tests-step-round-known-faults](bugs/tests-step-round-known-faults.md) | fixed | checks | 2 |
| [hello-fuzzer-knows-no-slot-cover](bugs/hello-fuzzer-knows-no-slot-cover.md) | fixed | checks | 3 |
| [one-seed-gives-two-results](bugs/one-seed-gives-two-results.md) | fixed | checks | 3 |

## Tunnels and home networks

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [friend-notices-a-full-line](bugs/friend-notices-a-full-line.md) | open | exposure | 2 |
| [strangers-hear-of-a-move](bugs/strangers-hear-of-a-move.md) | open | exposure | 3 |
| [undated-hello-draws-an-answer](bugs/undated-hello-draws-an-answer.md) | open | exposure | 3 |
| [friends-swamp-a-slow-line](bugs/friends-swamp-a-slow-line.md) | open | crash or hang | 2 |
| [big-owner-backlog](bugs/big-owner-backlog.md) | open | availability | 3 |
| [set-back-clock-delays-a-moved-friend](bugs/set-back-clock-delays-a-moved-friend.md) | open | availability | 3 |
| [slowest-lines-keep-a-queue](bugs/slowest-lines-keep-a-queue.md) | open | availability | 3 |
| [stalls-leave-a-standing-queue](bugs/stalls-leave-a-standing-queue.md) | open | availability | 3 |
| [seeded-tests-tip](bugs/seeded-tests-tip.md) | open | checks | 3 |
| [shaped-line-is-never-left](bugs/shaped-line-is-never-left.md) | not shown | availability | 2 |
| [moved-host-name-costs-17s](bugs/moved-host-name-costs-17s.md) | not shown | availability | 3 |
| [new-friend-keeps-the-only-copy](bugs/new-friend-keeps-the-only-copy.md) | fixed | lost data | 2 |
| [overflowing-line-counts-as-lossy](bugs/overflowing-line-counts-as-lossy.md) | fixed | exposure | 2 |
| [pages-move-a-slow-entry-or-guard](bugs/pages-move-a-slow-entry-or-guard.md) | fixed | exposure | 2 |
| [revoked-download-trickles-on](bugs/revoked-download-trickles-on.md) | fixed | exposure | 2 |
| [vpn-gateway-is-asked](bugs/vpn-gateway-is-asked.md) | fixed | exposure | 2 |
| [replayed-hello-draws-an-answer](bugs/replayed-hello-draws-an-answer.md) | fixed | exposure | 3 |
| [slow-gateway-keeps-the-port](bugs/slow-gateway-keeps-the-port.md) | fixed | exposure | 3 |
| [commands-hide-what-no-friend-keeps](bugs/commands-hide-what-no-friend-keeps.md) | fixed | wrong answer | 3 |
| [gateway-gives-another-tcp-port](bugs/gateway-gives-another-tcp-port.md) | fixed | wrong answer | 3 |
| [shrunken-path-stalls-a-tunnel](bugs/shrunken-path-stalls-a-tunnel.md) | fixed | crash or hang | 1 |
| [big-owner-returns-to-a-backlog](bugs/big-owner-returns-to-a-backlog.md) | fixed | availability | 2 |
| [clock-locks-out-a-moved-friend](bugs/clock-locks-out-a-moved-friend.md) | fixed | availability | 2 |
| [crowd-buries-written-answers](bugs/crowd-buries-written-answers.md) | fixed | availability | 2 |
| [fast-start-fills-a-slow-line](bugs/fast-start-fills-a-slow-line.md) | fixed | availability | 2 |
| [nearly-dead-link-is-kept](bugs/nearly-dead-link-is-kept.md) | fixed | availability | 2 |
| [policed-line-is-measured-as-the-fastest](bugs/policed-line-is-measured-as-the-fastest.md) | fixed | availability | 2 |
| [starved-returns-by-tcp-are-late](bugs/starved-returns-by-tcp-are-late.md) | fixed | availability | 2 |
| [gateway-gives-another-port-after-a-crash](bugs/gateway-gives-another-port-after-a-crash.md) | fixed | availability | 3 |
| [last-entry-is-kept-while-it-ails](bugs/last-entry-is-kept-while-it-ails.md) | fixed | availability | 3 |
| [narrowed-line-recovers-late](bugs/narrowed-line-recovers-late.md) | fixed | availability | 3 |
| [one-tunnel-crowds-out-others](bugs/one-tunnel-crowds-out-others.md) | fixed | availability | 3 |
| [ping-still-due-after-flush](bugs/ping-still-due-after-flush.md) | fixed | availability | 3 |
| [shallow-line-is-half-used](bugs/shallow-line-is-half-used.md) | fixed | availability | 3 |
| [shares-outlast-a-slow-spell](bugs/shares-outlast-a-slow-spell.md) | fixed | availability | 3 |
| [spikes-slow-the-shared-pacer](bugs/spikes-slow-the-shared-pacer.md) | fixed | availability | 3 |
| [stop-takes-another-computers-port](bugs/stop-takes-another-computers-port.md) | fixed | availability | 3 |

## Commands and the running router

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [lost-pages-allow-an-early-replay](bugs/lost-pages-allow-an-early-replay.md) | open | wrong answer | 3 |
| [damaged-file-stops-the-router](bugs/damaged-file-stops-the-router.md) | open | crash or hang | 3 |
| [starved-routers-refuse-and-reset](bugs/starved-routers-refuse-and-reset.md) | open | availability | 2 |
| [link-shows-as-a-command-starts](bugs/link-shows-as-a-command-starts.md) | limit | exposure | 2 |
| [deep-overload-loses-tunnels](bugs/deep-overload-loses-tunnels.md) | not shown | crash or hang | 2 |
| [connect-succeeds-when-site-hangs-up](bugs/connect-succeeds-when-site-hangs-up.md) | fixed | lost data | 1 |
| [keys-remove-side-by-side-loses-keys](bugs/keys-remove-side-by-side-loses-keys.md) | fixed | lost data | 1 |
| [old-disk-under-a-running-router](bugs/old-disk-under-a-running-router.md) | fixed | lost data | 1 |
| [proxy-cuts-accepted-upload](bugs/proxy-cuts-accepted-upload.md) | fixed | lost data | 1 |
| [proxy-drops-trailers](bugs/proxy-drops-trailers.md) | fixed | lost data | 1 |
| [reader-header-hides-breaks](bugs/reader-header-hides-breaks.md) | fixed | lost data | 1 |
| [reader-header-holes-upload](bugs/reader-header-holes-upload.md) | fixed | lost data | 1 |
| [tell-reader-eats-upload](bugs/tell-reader-eats-upload.md) | fixed | lost data | 1 |
| [closed-program-takes-upload](bugs/closed-program-takes-upload.md) | fixed | lost data | 2 |
| [connect-shuts-shared-output](bugs/connect-shuts-shared-output.md) | fixed | lost data | 2 |
| [first-invitation-vanishes](bugs/first-invitation-vanishes.md) | fixed | lost data | 2 |
| [new-phrase-opens-no-secret-link](bugs/new-phrase-opens-no-secret-link.md) | fixed | lost data | 2 |
| [release-is-empty-after-a-power-cut](bugs/release-is-empty-after-a-power-cut.md) | fixed | lost data | 2 |
| [wrong-date-erases-invitations](bugs/wrong-date-erases-invitations.md) | fixed | lost data | 3 |
| [chooser-offers-another-folder](bugs/chooser-offers-another-folder.md) | fixed | exposure | 1 |
| [full-follower-serves-unpublished-folder](bugs/full-follower-serves-unpublished-folder.md) | fixed | exposure | 1 |
| [heeded-withdrawal-is-not-applied](bugs/heeded-withdrawal-is-not-applied.md) | fixed | exposure | 1 |
| [hung-share-blocks-withdrawals](bugs/hung-share-blocks-withdrawals.md) | fixed | exposure | 1 |
| [interrupted-command-never-takes-effect](bugs/interrupted-command-never-takes-effect.md) | fixed | exposure | 1 |
| [interrupted-withdrawal-never-applies](bugs/interrupted-withdrawal-never-applies.md) | fixed | exposure | 1 |
| [lost-socket-hides-running-router](bugs/lost-socket-hides-running-router.md) | fixed | exposure | 1 |
| [mirror-republishes-a-secret-site](bugs/mirror-republishes-a-secret-site.md) | fixed | exposure | 1 |
| [old-disk-inherits-withdrawn-file](bugs/old-disk-inherits-withdrawn-file.md) | fixed | exposure | 1 |
| [page-confirms-unseen-words](bugs/page-confirms-unseen-words.md) | fixed | exposure | 1 |
| [pdf-has-a-name-in-joined-letters](bugs/pdf-has-a-name-in-joined-letters.md) | fixed | exposure | 1 |
| [pen-name-releases-real-name](bugs/pen-name-releases-real-name.md) | fixed | exposure | 1 |
| [publish-revives-given-up-block](bugs/publish-revives-given-up-block.md) | fixed | exposure | 1 |
| [restore-announces-with-no-legs](bugs/restore-announces-with-no-legs.md) | fixed | exposure | 1 |
| [restore-revives-dropped-port](bugs/restore-revives-dropped-port.md) | fixed | exposure | 1 |
| [revoked-reader-served-while-catching-up](bugs/revoked-reader-served-while-catching-up.md) | fixed | exposure | 1 |
| [seizure-skips-reclaimed-block](bugs/seizure-skips-reclaimed-block.md) | fixed | exposure | 1 |
| [set-proxy-publishes-the-proxy](bugs/set-proxy-publishes-the-proxy.md) | fixed | exposure | 1 |
| [ssh-forward-names-the-reader](bugs/ssh-forward-names-the-reader.md) | fixed | exposure | 1 |
| [stalled-disk-keeps-revoked-reader](bugs/stalled-disk-keeps-revoked-reader.md) | fixed | exposure | 1 |
| [superseded-router-confirms-revocation](bugs/superseded-router-confirms-revocation.md) | fixed | exposure | 1 |
| [unlisting-on-old-disk-readmits-retired-holder](bugs/unlisting-on-old-disk-readmits-retired-holder.md) | fixed | exposure | 1 |
| [withdrawal-is-unstored-without-a-word](bugs/withdrawal-is-unstored-without-a-word.md) | fixed | exposure | 1 |
| [emptied-hiding-state-draws-new-guards](bugs/emptied-hiding-state-draws-new-guards.md) | fixed | exposure | 2 |
| [hung-subfolder-blocks-allow-undo](bugs/hung-subfolder-blocks-allow-undo.md) | fixed | exposure | 2 |
| [killed-undo-gives-no-notice](bugs/killed-undo-gives-no-notice.md) | fixed | exposure | 2 |
| [mirror-enters-a-missing-published-folder](bugs/mirror-enters-a-missing-published-folder.md) | fixed | exposure | 2 |
| [moved-no-list-site-is-listed](bugs/moved-no-list-site-is-listed.md) | fixed | exposure | 2 |
| [package-upgrade-names-no-visitors](bugs/package-upgrade-names-no-visitors.md) | fixed | exposure | 2 |
| [phrase-stays-in-the-terminal](bugs/phrase-stays-in-the-terminal.md) | fixed | exposure | 2 |
| [publish-does-not-wait-for-withdrawal](bugs/publish-does-not-wait-for-withdrawal.md) | fixed | exposure | 2 |
| [receipt-times-a-scripts-next-command](bugs/receipt-times-a-scripts-next-command.md) | fixed | exposure | 2 |
| [release-reaches-further-than-shown](bugs/release-reaches-further-than-shown.md) | fixed | exposure | 2 |
| [removed-friend-reads-on-unmentioned](bugs/removed-friend-reads-on-unmentioned.md) | fixed | exposure | 2 |
| [seizure-recipe-lists-unlisted-files](bugs/seizure-recipe-lists-unlisted-files.md) | fixed | exposure | 2 |
| [slow-start-erases-day-keys](bugs/slow-start-erases-day-keys.md) | fixed | exposure | 2 |
| [unlisted-leaves-other-holder-public](bugs/unlisted-leaves-other-holder-public.md) | fixed | exposure | 2 |
| [allow-on-old-disk-frees-unnamed-file](bugs/allow-on-old-disk-frees-unnamed-file.md) | fixed | exposure | 3 |
| [answer-without-length-has-odd-size](bugs/answer-without-length-has-odd-size.md) | fixed | exposure | 3 |
| [closed-terminal-stores-the-first-key](bugs/closed-terminal-stores-the-first-key.md) | fixed | exposure | 3 |
| [disk-from-0.2-serves-later-held-back-file](bugs/disk-from-0.2-serves-later-held-back-file.md) | fixed | exposure | 3 |
| [filler-misses-some-answers](bugs/filler-misses-some-answers.md) | fixed | exposure | 3 |
| [filler-misses-trailers-and-hints](bugs/filler-misses-trailers-and-hints.md) | fixed | exposure | 3 |
| [first-own-site-stores-its-key](bugs/first-own-site-stores-its-key.md) | fixed | exposure | 3 |
| [go-error-shows-a-pasted-link](bugs/go-error-shows-a-pasted-link.md) | fixed | exposure | 3 |
| [half-closed-reader-runs-ahead-of-a-lease](bugs/half-closed-reader-runs-ahead-of-a-lease.md) | fixed | exposure | 3 |
| [link-in-an-address-stays-in-arguments](bugs/link-in-an-address-stays-in-arguments.md) | fixed | exposure | 3 |
| [link-without-suffix-stays-in-arguments](bugs/link-without-suffix-stays-in-arguments.md) | fixed | exposure | 3 |
| [old-disk-keeps-slot-keys-again](bugs/old-disk-keeps-slot-keys-again.md) | fixed | exposure | 3 |
| [phrase-stays-in-gnu-screen](bugs/phrase-stays-in-gnu-screen.md) | fixed | exposure | 3 |
| [usage-error-repeats-link](bugs/usage-error-repeats-link.md) | fixed | exposure | 3 |
| [answers-while-alone](bugs/answers-while-alone.md) | fixed | wrong answer | 1 |
| [join-before-publish-swaps-histories](bugs/join-before-publish-swaps-histories.md) | fixed | wrong answer | 1 |
| [mesh-close-resets-a-paused-reader](bugs/mesh-close-resets-a-paused-reader.md) | fixed | wrong answer | 1 |
| [nickname-loses-its-address](bugs/nickname-loses-its-address.md) | fixed | wrong answer | 1 |
| [old-listener-takes-other-visitors](bugs/old-listener-takes-other-visitors.md) | fixed | wrong answer | 1 |
| [publish-side-by-side-shares-a-link](bugs/publish-side-by-side-shares-a-link.md) | fixed | wrong answer | 1 |
| [reader-header-cancels-on-half-close](bugs/reader-header-cancels-on-half-close.md) | fixed | wrong answer | 1 |
| [refusal-of-upload-is-lost](bugs/refusal-of-upload-is-lost.md) | fixed | wrong answer | 1 |
| [request-served-while-alone](bugs/request-served-while-alone.md) | fixed | wrong answer | 1 |
| [restore-ignores-the-offset-after-gmt](bugs/restore-ignores-the-offset-after-gmt.md) | fixed | wrong answer | 1 |
| [stop-loses-the-last-edit](bugs/stop-loses-the-last-edit.md) | fixed | wrong answer | 1 |
| [connect-succeeds-at-a-go-program-that-read-nothing](bugs/connect-succeeds-at-a-go-program-that-read-nothing.md) | fixed | wrong answer | 2 |
| [full-disk-arbiter-forgets-the-news](bugs/full-disk-arbiter-forgets-the-news.md) | fixed | wrong answer | 2 |
| [inbox-moved-amid-deliveries-gets-files-twice](bugs/inbox-moved-amid-deliveries-gets-files-twice.md) | fixed | wrong answer | 2 |
| [last-sync-fails-and-is-denied](bugs/last-sync-fails-and-is-denied.md) | fixed | wrong answer | 2 |
| [mirror-takes-another-folder](bugs/mirror-takes-another-folder.md) | fixed | wrong answer | 2 |
| [missing-inbox-is-called-empty](bugs/missing-inbox-is-called-empty.md) | fixed | wrong answer | 2 |
| [old-page-acts-on-what-came-later](bugs/old-page-acts-on-what-came-later.md) | fixed | wrong answer | 2 |
| [page-says-failed-and-publishes](bugs/page-says-failed-and-publishes.md) | fixed | wrong answer | 2 |
| [raw-stream-that-is-a-request-is-edited](bugs/raw-stream-that-is-a-request-is-edited.md) | fixed | wrong answer | 2 |
| [site-taken-off-looks-live](bugs/site-taken-off-looks-live.md) | fixed | wrong answer | 2 |
| [status-calls-a-silent-site-reachable](bugs/status-calls-a-silent-site-reachable.md) | fixed | wrong answer | 2 |
| [two-readers-share-one-link](bugs/two-readers-share-one-link.md) | fixed | wrong answer | 2 |
| [back-shows-revoked-link](bugs/back-shows-revoked-link.md) | fixed | wrong answer | 3 |
| [button-races](bugs/button-races.md) | fixed | wrong answer | 3 |
| [confirm-misstates-what-it-erases](bugs/confirm-misstates-what-it-erases.md) | fixed | wrong answer | 3 |
| [doctor-advises-mirror-of-wrong-port](bugs/doctor-advises-mirror-of-wrong-port.md) | fixed | wrong answer | 3 |
| [doctor-passes-files-that-stop-the-router](bugs/doctor-passes-files-that-stop-the-router.md) | fixed | wrong answer | 3 |
| [doctor-says-readers-wait-beside-a-follower](bugs/doctor-says-readers-wait-beside-a-follower.md) | fixed | wrong answer | 3 |
| [killed-rekey-holds-given-up-block](bugs/killed-rekey-holds-given-up-block.md) | fixed | wrong answer | 3 |
| [lost-identity-hides-the-floor](bugs/lost-identity-hides-the-floor.md) | fixed | wrong answer | 3 |
| [page-lists-a-revoked-link-without-a-word](bugs/page-lists-a-revoked-link-without-a-word.md) | fixed | wrong answer | 3 |
| [publish-beside-keys-remove-voids-the-paper](bugs/publish-beside-keys-remove-voids-the-paper.md) | fixed | wrong answer | 3 |
| [release-offer-misreads-its-folder](bugs/release-offer-misreads-its-folder.md) | fixed | wrong answer | 3 |
| [restore-takes-other-network](bugs/restore-takes-other-network.md) | fixed | wrong answer | 3 |
| [two-forms-of-a-link-count-as-two-sites](bugs/two-forms-of-a-link-count-as-two-sites.md) | fixed | wrong answer | 3 |
| [wrong-clock-misdates-an-invitation](bugs/wrong-clock-misdates-an-invitation.md) | fixed | wrong answer | 3 |
| [wrong-witnesses-replay-an-early-request](bugs/wrong-witnesses-replay-an-early-request.md) | fixed | wrong answer | 3 |
| [closed-log-kills-router](bugs/closed-log-kills-router.md) | fixed | crash or hang | 1 |
| [socks-port-zero-kills-router](bugs/socks-port-zero-kills-router.md) | fixed | crash or hang | 1 |
| [blocked-log-freezes-router](bugs/blocked-log-freezes-router.md) | fixed | crash or hang | 2 |
| [day-keys-stop-the-router](bugs/day-keys-stop-the-router.md) | fixed | crash or hang | 2 |
| [hung-stick-blocks-revoking](bugs/hung-stick-blocks-revoking.md) | fixed | crash or hang | 2 |
| [overload-trace](bugs/overload-trace.md) | fixed | crash or hang | 2 |
| [passphrase-prompt-loses-the-first-answer](bugs/passphrase-prompt-loses-the-first-answer.md) | fixed | crash or hang | 2 |
| [starved-router-buries-old-connections](bugs/starved-router-buries-old-connections.md) | fixed | crash or hang | 2 |
| [each-change-pins-all-blocks](bugs/each-change-pins-all-blocks.md) | fixed | crash or hang | 3 |
| [paused-router-leaves-commands-guessing](bugs/paused-router-leaves-commands-guessing.md) | fixed | crash or hang | 3 |
| [full-disk-keeps-the-router-from-starting](bugs/full-disk-keeps-the-router-from-starting.md) | fixed | availability | 2 |
| [mesh-package-edges](bugs/mesh-package-edges.md) | fixed | availability | 2 |
| [page-hides-waiting-first-friend](bugs/page-hides-waiting-first-friend.md) | fixed | availability | 2 |
| [renew-refuses-missing-identity](bugs/renew-refuses-missing-identity.md) | fixed | availability | 2 |
| [silent-link-takes-every-place](bugs/silent-link-takes-every-place.md) | fixed | availability | 2 |
| [unlisting-on-hand-holder-shuts-off-first](bugs/unlisting-on-hand-holder-shuts-off-first.md) | fixed | availability | 2 |
| [allow-fails-on-busy-allowed-file](bugs/allow-fails-on-busy-allowed-file.md) | fixed | availability | 3 |
| [claim-goes-to-the-old-network](bugs/claim-goes-to-the-old-network.md) | fixed | availability | 3 |
| [closed-listener-resets-next-visitor](bugs/closed-listener-resets-next-visitor.md) | fixed | availability | 3 |
| [ctrl-c-leaves-the-terminal-silent](bugs/ctrl-c-leaves-the-terminal-silent.md) | fixed | availability | 3 |
| [dark-command-waits-unexplained](bugs/dark-command-waits-unexplained.md) | fixed | availability | 3 |
| [folder-built-for-another-path-passes](bugs/folder-built-for-another-path-passes.md) | fixed | availability | 3 |
| [forward-stays-shut](bugs/forward-stays-shut.md) | fixed | availability | 3 |
| [pasted-link-is-refused-by-the-page](bugs/pasted-link-is-refused-by-the-page.md) | fixed | availability | 3 |
| [program-refuses-its-mesh-name-2](bugs/program-refuses-its-mesh-name-2.md) | fixed | availability | 3 |
| [rekey-all-is-quadratic](bugs/rekey-all-is-quadratic.md) | fixed | availability | 3 |
| [restore-waits-for-a-share-under-the-lock](bugs/restore-waits-for-a-share-under-the-lock.md) | fixed | availability | 3 |
| [roots-keys-remove-blocks-the-member](bugs/roots-keys-remove-blocks-the-member.md) | fixed | availability | 3 |
| [roots-release-offer-blocks-the-member](bugs/roots-release-offer-blocks-the-member.md) | fixed | availability | 3 |
| [slow-mesh-hides-first-holder](bugs/slow-mesh-hides-first-holder.md) | fixed | availability | 3 |
| [starved-reader-holds-back-too-much](bugs/starved-reader-holds-back-too-much.md) | fixed | availability | 3 |
| [stop-leaves-busy-feed-hanging](bugs/stop-leaves-busy-feed-hanging.md) | fixed | availability | 3 |
| [stop-leaves-event-stream-hanging](bugs/stop-leaves-event-stream-hanging.md) | fixed | availability | 3 |
| [stopped-fetch-blocks-the-next](bugs/stopped-fetch-blocks-the-next.md) | fixed | availability | 3 |
| [udp-forward-answers-from-another-address](bugs/udp-forward-answers-from-another-address.md) | fixed | availability | 3 |
| [visitors-end-a-go-server](bugs/visitors-end-a-go-server.md) | fixed | availability | 3 |
| [upgrade-tests-read-another-folder](bugs/upgrade-tests-read-another-folder.md) | fixed | checks | 1 |
| [no-recovery-after-overload](bugs/no-recovery-after-overload.md) | closed | availability | 2 |

## Others

| Bug | State | Harm | Rank |
| --- | --- | --- | --- |
| [undercutting-observers-name-more](bugs/undercutting-observers-name-more.md) | open | exposure | 3 |
| [undo-beside-an-old-directory-is-unseen](bugs/undo-beside-an-old-directory-is-unseen.md) | open | wrong answer | 2 |
| [feeds-are-not-taken-over](bugs/feeds-are-not-taken-over.md) | open | availability | 3 |
| [plans-outside-ci](bugs/plans-outside-ci.md) | open | checks | 3 |
| [insist-local-is-the-only-way](bugs/insist-local-is-the-only-way.md) | not shown | exposure | 2 |
| [tolls-may-name-more](bugs/tolls-may-name-more.md) | not shown | exposure | 3 |
| [ailments-together](bugs/ailments-together.md) | not shown | availability | 2 |
| [collapse-when-starved](bugs/collapse-when-starved.md) | not shown | availability | 2 |
| [mixed-load-fails](bugs/mixed-load-fails.md) | not shown | availability | 2 |
| [large-directory-is-slow](bugs/large-directory-is-slow.md) | not shown | availability | 3 |
| [update-storm-at-30000](bugs/update-storm-at-30000.md) | not shown | availability | 3 |
| [withdrawn-notices-pile-up](bugs/withdrawn-notices-pile-up.md) | not shown | availability | 3 |
| [new-signs-unmeasured](bugs/new-signs-unmeasured.md) | not shown | checks | 3 |
| [other-systems-untried](bugs/other-systems-untried.md) | not shown | checks | 3 |
| [git-pull-tells-the-provider](bugs/git-pull-tells-the-provider.md) | fixed | exposure | 2 |
| [environment-lifts-the-visitors-check](bugs/environment-lifts-the-visitors-check.md) | fixed | exposure | 3 |
| [rejoining-misdates-deletions](bugs/rejoining-misdates-deletions.md) | fixed | wrong answer | 1 |
| [unpublishing-hides-the-floor](bugs/unpublishing-hides-the-floor.md) | fixed | wrong answer | 1 |
| [corrected-document-becomes-a-second-page](bugs/corrected-document-becomes-a-second-page.md) | fixed | wrong answer | 2 |
| [second-rollback-passes-for-a-restart](bugs/second-rollback-passes-for-a-restart.md) | fixed | wrong answer | 2 |
| [lone-site-is-told-to-fetch-from-nobody](bugs/lone-site-is-told-to-fetch-from-nobody.md) | fixed | wrong answer | 3 |
| [release-fetch-passes-the-monthly-cap](bugs/release-fetch-passes-the-monthly-cap.md) | fixed | wrong answer | 3 |
| [remedy-for-a-dark-site-hangs](bugs/remedy-for-a-dark-site-hangs.md) | fixed | crash or hang | 2 |
| [udp-stream-is-dropped-for-finished-queries](bugs/udp-stream-is-dropped-for-finished-queries.md) | fixed | crash or hang | 3 |
| [given-site-bars-new-sites](bugs/given-site-bars-new-sites.md) | fixed | availability | 1 |
| [half-close-gets-503](bugs/half-close-gets-503.md) | fixed | availability | 2 |
| [dark-site-makes-others-exit-3](bugs/dark-site-makes-others-exit-3.md) | fixed | availability | 3 |
| [logout-passes-for-a-restart](bugs/logout-passes-for-a-restart.md) | fixed | availability | 3 |
| [full-size-results-are-old](bugs/full-size-results-are-old.md) | fixed | checks | 3 |
| [older-remainders](bugs/older-remainders.md) | closed | wrong answer | 2 |
| [early-refusals](bugs/early-refusals.md) | closed | wrong answer | 3 |

<!-- End of the list. -->
