# A router that has not caught up commits to nothing

## The problem

Three commands on a stopped router acted on a state that might be out of date: [`link add`](bugs/stopped-router-gives-out-revoked-link.md) printed a revoked link,
[`invite`](bugs/snapshot-revives-an-unseen-invitation.md) left an invitation that a snapshot revived, and [`claim --unlisted`](bugs/two-blind-unlistings-take-a-site-back.md) took back a site that had moved.
The first two had been mended by refusing, and both fixes were undone, since a new member's first steps are on just such a router: no friend yet, and often not running.

## Links and invitations

The argument was that a snapshot has the very bytes of a directory that was left alone. That is true of the disk, and not of the machine.

| Option | Verdict |
| --- | --- |
| Always refuse without news, and wait for the member at each first invitation | Built for 0.6.0 and undone. Five tests stopped, and a script that invites, starts and joins never ended |
| Always give a random link without news | Built for 0.6.0 and undone. The phrase then brings back no link of a member's first readers |
| That, with a notice that tells the phrase of each such link | Not built. It takes one record in the mesh for each reader, and a second order among a name's links |
| Trust a state for some minutes after it was written | Not built. A snapshot can be put back within them |
| **Keep the state's hash in the machine's memory** | No snapshot of a disk puts that back. A state that matches is the last one written, and any other is in doubt until its router has caught up |

So the refusal and the wait are back, but only where there is doubt: after a snapshot, after the machine's start, and on systems that keep no folder in memory. First steps in one sitting are as they were.
The doubt is stored in the state by the first change, since that change renews the hash.

Two things pass unnoticed: a virtual machine that is put back with its memory, and a directory that two machines or containers write, each with a memory of its own.

## Unlisting

| Option | Verdict |
| --- | --- |
| Sign nothing, pause the site, and have the member run the command again | Not built. Second routers would serve it to everybody until then, and the keys would be needed twice |
| **Sign, and keep the claim from the mesh until the router has caught up** | The site is shut here at once, the printed link is final, and nothing has to be repeated. If the mesh has a claim that beats the former one, the new one is never posted |
