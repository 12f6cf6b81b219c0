# Recurring causes

Most of wick's [bugs](bug-index.md) are one of a few mistakes, made again in another place. This page is for whoever fixes one and looks for its siblings,
or reviews a change. A model sorted them, by reading the start of the stated cause of each bug of rank 1 in 0.7. The examples are a choice, and not a count.

## In every area

| The mistake | Examples | What to do |
| --- | --- | --- |
| **"I could not tell" is taken for "no".** An error, a silence or an empty list passes for an absence | [unreadable-subfolder-is-deleted](bugs/unreadable-subfolder-is-deleted.md), [unreadable-copy-of-router-is-served](bugs/unreadable-copy-of-router-is-served.md), [lost-socket-hides-running-router](bugs/lost-socket-hides-running-router.md), [jpeg-xl-keeps-its-place](bugs/jpeg-xl-keeps-its-place.md) | Give the third answer a value of its own, and let it destroy and publish nothing |
| **A wait stands in for evidence.** After some seconds the code goes on as if it knew | [old-first-holder-serves-after-20s](bugs/old-first-holder-serves-after-20s.md), [withdrawal-is-unstored-without-a-word](bugs/withdrawal-is-unstored-without-a-word.md), [silent-friend-hides-a-rekey](bugs/silent-friend-hides-a-rekey.md) | Name the fact that is awaited. If the time runs out, say that it is unknown |
| **A check is made once, and its result outlives the facts** | [open-connection-stays-stale](bugs/open-connection-stays-stale.md), [request-served-while-alone](bugs/request-served-while-alone.md), [resume-publishes-machines-ssh](bugs/resume-publishes-machines-ssh.md), [publish-side-by-side-shares-a-link](bugs/publish-side-by-side-shares-a-link.md) | Check at the moment of acting, under the same lock |
| **A rule sits in one of several ways to the same state** | [joining-revives-dropped-program](bugs/joining-revives-dropped-program.md), [set-proxy-publishes-the-proxy](bugs/set-proxy-publishes-the-proxy.md), [forgotten-inbox-swallows-deliveries](bugs/forgotten-inbox-swallows-deliveries.md), [socks-port-zero-kills-router](bugs/socks-port-zero-kills-router.md) | Put it where the ways meet, and not in a command |
| **Safety waits behind a disk** that is full or hangs | [stalled-disk-keeps-revoked-reader](bugs/stalled-disk-keeps-revoked-reader.md), [full-follower-serves-unpublished-folder](bugs/full-follower-serves-unpublished-folder.md), [hung-share-blocks-withdrawals](bugs/hung-share-blocks-withdrawals.md) | Stop serving at once, and store that afterwards on another goroutine |
| **A clock is trusted** | [slow-clock-empties-the-bin](bugs/slow-clock-empties-the-bin.md), [fast-clock-hastens-an-erasure](bugs/fast-clock-hastens-an-erasure.md), [long-sleep-repeats-a-get](bugs/long-sleep-repeats-a-get.md) | Destroy only by a time that witnesses vouch for. Ask what the clock does in a sleep |
| **A fix covers only the case that was reported,** and brings the next bug | [erasure-takes-another-file](bugs/erasure-takes-another-file.md), [cancel-misreads-a-local-path](bugs/cancel-misreads-a-local-path.md), [second-undated-unlisting-takes-a-site-back](bugs/second-undated-unlisting-takes-a-site-back.md) | Have somebody else test the fix. After the second patch, replace the mechanism |

## Keys, backups and old disks

| The mistake | Examples | What to do |
| --- | --- | --- |
| **A command has two commit points,** and can stop between them | [block-forget-wipes-key-first](bugs/block-forget-wipes-key-first.md), [keys-remove-erases-and-denies-it](bugs/keys-remove-erases-and-denies-it.md), [failed-new-links-strike-later](bugs/failed-new-links-strike-later.md) | Give it [one](one-commit-point.md), and add it to the test that fails each command at each write |
| **A router decides from its own disk,** which may be old | [revocation-before-catch-up-hits-a-dead-link](bugs/revocation-before-catch-up-hits-a-dead-link.md), [unlisting-before-catch-up-takes-a-site-back](bugs/unlisting-before-catch-up-takes-a-site-back.md), [superseded-router-confirms-revocation](bugs/superseded-router-confirms-revocation.md) | [Commit to nothing before catching up](unchecked-routers.md) |
| **Success is reported before another machine has the fact** | [revoked-link-works-again](bugs/revoked-link-works-again.md), [old-disk-loses-a-batch-of-readers](bugs/old-disk-loses-a-batch-of-readers.md) | [Saved means that a friend has it](saved-at-a-friend.md) |
| **A counter repeats** after a restart, or on a second disk | [new-links-repeat-the-seized-ones](bugs/new-links-repeat-the-seized-ones.md), [old-listener-takes-other-visitors](bugs/old-listener-takes-other-visitors.md), [old-disk-unnoticed-while-hashing](bugs/old-disk-unnoticed-while-hashing.md) | Draw a random name at each start, as [editions do](holders-that-merge.md) |

## Folders, second routers and histories

| The mistake | Examples | What to do |
| --- | --- | --- |
| **An accident passes for the member's edit** | [unmounted-disk-empties-follower](bugs/unmounted-disk-empties-follower.md), [partial-restore-passes-for-edit](bugs/partial-restore-passes-for-edit.md), [removed-mount-point-empties-follower](bugs/removed-mount-point-empties-follower.md) | [Put the path in doubt](folder-scans.md), and let no copy destroy a version |
| **A file or folder is known by something that others can share:** a name, a port, an inode or a hash | [restore-onto-new-share-empties-follower](bugs/restore-onto-new-share-empties-follower.md), [new-port-inherits-a-history](bugs/new-port-inherits-a-history.md), [erasure-misses-a-folders-other-port](bugs/erasure-misses-a-folders-other-port.md), [case-rename-deletes-file](bugs/case-rename-deletes-file.md) | List the ways in which two things get one name, and one thing two |
| **"All followers" is judged by a list that has changed** | [retiring-confirms-an-old-disk](bugs/retiring-confirms-an-old-disk.md), [new-follower-confirms-an-old-disk](bugs/new-follower-confirms-an-old-disk.md), [old-disk-from-before-invitation-serves-old-files](bugs/old-disk-from-before-invitation-serves-old-files.md) | Fix the set when the wait begins, and try the empty set |
| **A holder shows or passes on what is not yet safe to show** | [seen-edit-is-taken-back](bugs/seen-edit-is-taken-back.md), [second-routers-publish-to-each-other](bugs/second-routers-publish-to-each-other.md), [stalled-meeting-serves-old-file](bugs/stalled-meeting-serves-old-file.md) | Decide in `router/replica`, where [the model](replica-model.md) can search for the story |

## Programs, browsers and the web layer

| The mistake | Examples | What to do |
| --- | --- | --- |
| **A break is passed on as a good end** | [failed-relay-closes-cleanly](bugs/failed-relay-closes-cleanly.md), [connect-cuts-upload-and-succeeds](bugs/connect-cuts-upload-and-succeeds.md), [unix-socket-cut-upload-looks-whole](bugs/unix-socket-cut-upload-looks-whole.md), [added-close-hides-cut-download](bugs/added-close-hides-cut-download.md) | Cut each hop in the middle, and look at the far program's exit status |
| **A library is helpful:** `net/http` drains bodies, repeats requests and tidies closes | [reader-header-holes-upload](bugs/reader-header-holes-upload.md), [reader-header-repeats-post](bugs/reader-header-repeats-post.md), [proxy-drops-trailers](bugs/proxy-drops-trailers.md) | Use `web/message`, which changes no byte unasked |
| **wick and a program read the same bytes differently** | [folded-line-opens-private-page](bugs/folded-line-opens-private-page.md), [picture-answers-for-another-site](bugs/picture-answers-for-another-site.md), [reader-forged-after-an-upgrade](bugs/reader-forged-after-an-upgrade.md), [short-names-open-hidden-files](bugs/short-names-open-hidden-files.md) | Test with the real program, and refuse or close where the two could differ |
| **A secret is hidden in one spelling, or one way out is shut** | [link-in-query-reaches-the-log](bugs/link-in-query-reaches-the-log.md), [ping-tells-the-provider](bugs/ping-tells-the-provider.md), [firefox-starts-the-mail-program](bugs/firefox-starts-the-mail-program.md), [incognito-starts-the-mail-program](bugs/incognito-starts-the-mail-program.md) | Keep the secret from the other program altogether, as [aliases](aliases.md) do |

## Routes, sessions and hiding

| The mistake | Examples | What to do |
| --- | --- | --- |
| **Something that a stranger can cause counts against a holder, or steers it** | [revoked-reader-hides-first-holder](bugs/revoked-reader-hides-first-holder.md), [retired-holder-hides-first-holder](bugs/retired-holder-hides-first-holder.md), [orders-locate-owner-and-reader](bugs/orders-locate-owner-and-reader.md) | Judge by [controls](controls.md), which no visitor can influence |
| **A backlog is blamed on the failure before it** | [honest-split-takes-50s](bugs/honest-split-takes-50s.md), [crowd-and-kill-take-50s](bugs/crowd-and-kill-take-50s.md) | Find when the routes were back, and then [explain the slow fetch](explanations.md) |
