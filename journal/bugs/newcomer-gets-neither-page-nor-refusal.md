# newcomer-gets-neither-page-nor-refusal

State: fixed. Rank 2. Harm: crash or hang.

While open connections kept a site's line full, a new visitor could wait for good with neither its page nor a refusal.

**Found by.** An independent test of web programs, by a model. Behind 70 connections that kept asking for 100 kB on 8 Mbit/s, five of six requests for 2 kB had nothing after 75 s, in one of four runs.

**Cause.** Open connections ask again without being admitted, so their backlog never shrinks. Three rules took it that it would. Logs of the holder's queue in three runs showed a dozen visitors stuck in two, and the overtakers' share used up in the third.

- A connection that had once [overtaken the backlog](open-connections-shut-out-newcomers.md) did so with every later answer, which used up that share.
- A visitor that had become late could not overtake.
- One reader's visitors were not refused unless more kept coming.

**Fix.** Only a connection's first answer overtakes. While further requests hold over 1 MiB of the backlog, a few late visitors may overtake too, and any that finds no room is refused in time.
In eight runs of the script, all 70 connections were served, and every newcomer had its page within 1.5 s. One run had half the usual answers a second, for a reason that was not traced.

**Cost.** More connections share the line, so each waits longer for its next answer. A reader whose own open connections fill the line can have further ones refused.

**Tried and failed.** With no limit on those who overtake and stay, 150 connections made a backlog of 21 MB in virtual time, and such requests cannot be refused. So none overtakes while they hold 8 MiB.

**Test.** In `session`, `TestNewcomersGetPastOpenConnectionsThatOnceOvertook`, `TestALateNewcomerGetsPastOpenConnections` and `TestOneReadersBurstBehindOpenConnectionsIsServedOrRefusedInTime` fail without the fix.
`session.TestConnectionsThatKeepAskingAreNotAdmittedWithoutEnd` checks the limit.
