# revocation-before-catch-up-hits-a-dead-link

State: fixed. Rank 1. Harm: wrong answer.

On a router that had yet to catch up, `wick link remove` could revoke a link that had long been replaced, and report success while the later link still worked.

**Found by.** An independent test of keys and links, by a model.

**How it showed.** A reader's link and the main link were replaced while a router from a backup was off. It started, and its friend answered 7 s late. Both commands exited with 0 in 2 of 2 runs, and one printed the link that was to die as the new main link.

**Cause.** The command chose the link from the stored state, and then only waited until the mesh had that link's notice.

**Fix.** It still revokes that link without waiting. If the router had not caught up, the command afterwards revokes the next link of that name too. Without the key that makes links, as on a second router, it fails and says that a later link may work. With no friend, it exits with 3 and says the same.

**Tried and failed.** Nothing. Looking afterwards whether the notice was old cannot work, since every holder makes the same one. Waiting for the catch-up first would leave the link in force if the command were interrupted.

**Elsewhere.** Invitations and second routers have random passes, which no name leads to.

**Cost.** Such a command gives the notices of two revocations, even if nobody had the second link.

**Test.** `e2e.TestARevocationBeforeTheCatchUpReachesTheLaterLink` fails without the fix. The finder's script passed once with its trigger and once without.
