# Which test needs each mechanism

## The problem

Legs, doors, readers and sessions had gathered mechanisms that no test needed: four could be emptied in 0.2 with every test passing.
After their rewrite, each mechanism that remains should have a test that fails without it.

## Method

Someone who had not written the code listed 128 mechanisms in `leg`, `door`, `reader` and `session`. Each was disabled alone, by a change of one
expression or statement given to `go test -overlay`. The tests of its package and of `node` were then run until one failed, for `leg` also those of `door`, `owner` and `reader`,
and for `session` those of `owner`. The first pass left out the twenty slowest tests, so a few of its survivors may have had a test after all.
The list is by reading, and leaves out parsing, bounds on tethers and most of the pool's sharing rules.

57 survived that pass. 55 of them now have a test, which passes as the code stands and fails without the mechanism. Most are in the packages' `mechanisms_test.go`.
Two more were caught only by a test of something else, which had drawn other random numbers, and now have their own. The same may be true of others
that only a test in `node` catches.

## The two that had no test

Without either, the tests of `leg`, `door`, `reader`, `owner` and `node` passed, the slow ones included, and so did `lab/hostile`. Each is one line.

- **Siblings get a page probe** when a leg's page probe has stalled.
- **New members inherit the page proof**, so a door that is drawn beside a dropper of pages must pass a page before it is used.

They should matter when a router's first friend passes replies and drops pages. A reader then had its page after 10.3 s, and within 12 s without either one (one mesh).
They were kept, and the hostile trials later showed why. Without both, the slowest 1% beside `drop-bulk` took 17.5, 15.2 and 18.4 s on seeds 1, 2 and 4, against 11.3, 11.4 and 11.6 s.
We did not measure each alone. Each now has a test.

## What the search found

- **Two panics at a reader.** A stream that took over a stand-in's unanswered hello forgot that it had been sent, and two wrong holders then made its next hello retry -1.
  And an overload refused a stand-in from inside the handling of its own reply. Both were found by reading.
- **A leak.** A request's bytes stayed in the reader's stock if its stand-in had already finished. A seeded test of two holders, breaks and crowds found that at seed 22,
  and nothing else in 300 seeds. The repository runs 24 of them.
- **Endless probes** on a leg with no delay at all, which only a test's rig has.
- **A site's pages could move a slow reader's entry**, and a reader's could move a slow owner's guard. This is only partly cured.

For the last, 32 pictures of 50 KiB cross a router whose links carry 128 kbit/s, or have just fallen from 20 Mbit/s to 256 kbit/s. A short probe then waits for 2.6 s or more,
while the reserve behind the other, idle friend answers at once, and the sound leg is condemned. The links have unbounded buffers. Six seeds were tried with each line at the reader and at the owner.

| Rule | Cases of 24 in which the entry or guard moved |
| --- | --- |
| Any sibling is a control | 20 |
| **One behind another friend counts after 64 round trips of the first link** | 3 |
| It counts after 1,000, which is as good as never | 2 |
| 64 round trips, and turns of 600 bytes while eight requests wait | 3 |

The third rule leaves a friend that swallows everything to the half-minute limit. The fourth followed a guess: the first 5 KiB of each page travel as a request, so a probe waits for a packet of each.
It moved two of the failures to page probes, whose trickle came less often than every 4 s. Other routers' legs that cross the narrow link are still condemned at times.
`slowlines.TestPicturesThatFillANarrowLineMoveNoEntryOrGuard` runs one seed, so a change that draws other random numbers may make it fail for this real reason.

## A limit that the test of trickles steps round

`session.TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn` passes two bytes a second. At one byte a second the download still arrives whole,
but the reader sends 160 hellos in eight minutes, where the test allows eight. Reading a record's length field takes two bytes out of the buffer whose growth is the sign of life,
so such a path seems silent for a moment.

## Mechanisms of `leg`

| Mechanism | The first test that fails without it | |
| --- | --- | --- |
| Door probes after a late visit | `leg.TestADoorProbesALegOnlyWhenAVisitIsLate` | |
| Door reports a failed leg | `node.TestALegThatPassesOnlyKeepalivesIsReopened` | |
| Unconfirmed leg expires | `leg.TestAReplayedHelloOfAForgottenGuestKeepsNoPlace` | new |
| Ask again for tethers | `leg.TestTethersThatHadNoRoomComeOnceThereIsSome` | |
| Overtaken probe condemns | `node.TestALegThatPassesOnlyKeepalivesIsReopened` | |
| Two overtakers | `leg.TestAProbeThatOnePingOvertakesCondemnsNothing` | new |
| Silent probe condemns after 30 s | `leg.TestALegThatSwallowsEverythingIsLeftAfterHalfAMinute` | new |
| Altered probe condemns | `leg.TestAForgedEchoCondemnsALeg` | new |
| Page probe may queue | `leg.TestAPageProbeThatTricklesThroughAQueueCondemnsNothing` | new |
| Page probes are rationed | `leg.TestStallsCauseFewProbes` | new |
| No probe right after one passed | `leg.TestStallsCauseFewProbes` | new |
| Silent hello is given up | `node.TestAnOwnerWhoseLegsAreAllSwallowedDrawsFewGuards` | |
| Brisk tries | `leg.TestSwallowedLegsAreTriedBrisklyAndRefusedOnesEverMoreRarely` | new |
| Hello timeout follows the links | `node.TestLegsOpenOnceOverLinksThatAreAllSlow` | |
| Frequent breaks are a fault | `node.TestAGuardThatKeepsCuttingItsLegIsLeft` | |
| Refused legs back off | `leg.TestSwallowedLegsAreTriedBrisklyAndRefusedOnesEverMoreRarely` | new |
| A new leg proves itself | `leg.TestALegThatFollowsACondemnedOneIsNotUsedUntilItPassesAProbe` | new |
| Proof by a page | `node.TestADoorThatPassesOnlyRepliesIsLeftForGood` | |
| Padding | `leg.TestASilentBranchIsClosedAsLateAsAnyOther` | |
| Stray paths | `node.TestALegThatPassesOnlyKeepalivesIsReopened` | |
| Second legs roam | `node.TestAGuardWhoseOnlyFeasibleFriendSwallowsItsLegsTriesAnother` | new |
| Renew on a better route | `node.TestALegThatWentTheLongWayRoundACutComesBackAfterIt` | new |
| Spare legs wait | `leg.TestLegsThatCanWaitAreOpenedAgainSlowly` | new |
| Hold-down | `node.TestAGuardThatKeepsCuttingItsLegIsLeft` | |
| Hold-down doubles | `leg.TestHoldDownsDoubleAndAreForgottenAndAConvictionLasts` | new |
| Conviction lasts ten minutes | `leg.TestHoldDownsDoubleAndAreForgottenAndAConvictionLasts` | new |
| Faults are forgotten | `leg.TestHoldDownsDoubleAndAreForgottenAndAConvictionLasts` | new |
| Keepalive | `leg.TestAnIdleLegThatLosesBranchesIsFoundOut` | new |
| Siblings condemn a late leg | `node.TestALegThatSwallowsEvenPingsIsLeftOnceItsSiblingsProveQuick` | |
| Siblings get a page probe | `leg.TestASiblingOfALegThatLosesPagesIsTestedWithOne` | |
| New members inherit the page proof | `leg.TestADoorThatIsDrawnAfterPagesWereLostMustPassOne` | |
| Wider guard first | `node.TestEveryRouterPutsTheWiderOfItsTwoGuardsFirst` | |
| Prune long-gone members | `leg.TestAGuardIsLetGoWhenItIsGoneNeedlessOrOurOwn` | new |
| Prune idle extras | `leg.TestAGuardIsLetGoWhenItIsGoneNeedlessOrOurOwn` | new |
| Prune outgrown members | `node.TestOutgrownGuardsAreReplacedHoursLaterBehindTheSameFriend` | new |
| Prune the own door | `leg.TestAGuardIsLetGoWhenItIsGoneNeedlessOrOurOwn` | new |
| Rescue draws | `node.TestFetch` | |
| Draw behind another friend | `node.TestAReaderDrawsAnEntryBehindAFriendThatIsTheBestWayToNone` | new |
| Replayed hello takes no seat | `leg.TestAReplayedHelloDoesNotTakeALegOver` | |
| A full first link excuses a late probe | `slowlines.TestPicturesThatFillANarrowLineMoveNoEntryOrGuard` | new |

## Mechanisms of `door`

| Mechanism | The first test that fails without it | |
| --- | --- | --- |
| Another way after a close | `node.TestAPageWhoseHolderDiesEndsNineSecondsAfterAnotherAnswerThatDiffers` | |
| Hello waits for a leg | `door.TestEveryCopyOfAHelloIsToldThatItHasNowhereToGo` | |
| Waiting notice | `door.TestEveryCopyOfAHelloIsToldThatItHasNowhereToGo` | |
| Taken notice | `door.TestAnEntryWaitsForAReplyThatTakesAnotherWayButNotForEver` | new |
| Straight way back | `node.TestAPageComesByAHeraldIfItsStraightWayIsSwallowed` | |
| Page follows the reader | `door.TestEveryCopyOfAHelloGetsTheReplyAndThePageFollowsTheReader` | |
| Another holder's subflow is closed | `door.TestHeraldsAreRacedAndTwoHoldersAnswersNeverMix` | new |
| Size is passed on | `door.TestDoorsPassOnTheSizeOfAnAnswerAndNotOfARequest` | new |
| Unanswered splice expires | `door.TestAnEntryWaitsForAReplyThatTakesAnotherWayButNotForEver` | new |
| Log ends after 3 s | `door.TestAGuardSoonLetsGoOfAnAnswerWhoseReaderIsSilent` | new |
| Reader speaks by the straight way | `node.TestAPageComesByAHeraldIfItsStraightWayIsSwallowed` | |
| Detours | `node.TestAnEntryThatCannotReachAnyHeraldTakesADetour` | |
| Race of heralds | `door.TestHeraldsAreRacedAndTwoHoldersAnswersNeverMix` | new |
| No backtracking | `node.TestAnEntrySeldomSendsAHelloBackTheWayItCame` | new |
| Entry roams | `node.TestAnEntryWhoseOnlyFeasibleFriendSwallowsHellosTriesAnother` | new |
| Late seat has failed | `door.TestFormerGuardsThatFailGiveUpTheirSeatsFirst` | |
| Failed holder is passed over | `door.TestAHolderThatHasJustFailedIsPassedOver` | new |
| A resume reaches a failed holder | `node.TestAPageWhoseHolderDiesEndsNineSecondsAfterAnotherAnswerThatDiffers` | |
| Retry takes another guard | `door.TestARetryGoesToAnotherGuard` | new |
| Failed seats go last | `door.TestAGuardCannotCrowdOutAnotherByRepeatingItsTether` | |
| Trouble in bulletins | `node.TestSelfTestsWaitForAFailingReaderAndLeaveNothingBehind` | |
| Away notice | `node.TestAPageWhoseHolderDiesEndsNineSecondsAfterAnotherAnswerThatDiffers` | |
| Copies of a hello meet | `door.TestEveryCopyOfAHelloGetsTheReplyAndThePageFollowsTheReader` | |
| Seen hellos | `door.TestAReplayedHelloDoesNotReachAnUnlistedOwner` | |
| Hello again on a new leg | `door.TestAHelloIsOfferedAgainOnTheOwnersNextLeg` | new |
| Bounded queue of work | `door.TestManyGuestsOfOneFriendCannotQueueSecondsOfWork` | |

## Mechanisms of `reader`

| Mechanism | The first test that fails without it | |
| --- | --- | --- |
| Page probe after a stall | `node.TestADoorThatPassesOnlyRepliesIsLeftForGood` | |
| Wide races only in a quick mesh | `reader.TestRetriesKeepTheEntryAndTakeOtherWays` | |
| Wide races | `reader.TestRetriesRaceWidelyOnlyWhileTheMeshIsKnownToBeQuick` | new |
| Retry by a herald | `reader.TestRetriesKeepTheEntryAndTakeOtherWays` | |
| Fallback heralds | `reader.TestFallbackHeraldsAreNeverTheFirstChoice` | |
| Shuffled heralds | `reader.TestRetriesBeginWithEachHeraldInTurn` | new |
| Inquiry by controls | `node.TestALegThatSwallowsEvenPingsIsLeftOnceItsSiblingsProveQuick` | |
| Missed blocks leave the entry | `reader.TestBlocksThatAreDeadOrStallLeaveTheEntry` | |
| An answer acquits | `reader.TestAnEntryThatBringsAnAnswerIsKeptThoughNoControlCameBack` | new |
| Own visits rotate guards | `reader.TestAnOwnersRetryToItsOwnBlockTakesItsOtherGuard` | new |
| Conviction needs quick probes | `node.TestAnOfflineSiteLeavesAReaderItsEntryWhenTheMeshTurnsSlow` | new |
| Successors are tested too | `reader.TestWaitingHellosFollowAConvictionAndASecondDropperCostsLittleMore` | new |
| Retry when the entry moves | `reader.TestWaitingHellosFollowAConvictionAndASecondDropperCostsLittleMore` | new |

## Mechanisms of `session`

| Mechanism | The first test that fails without it | |
| --- | --- | --- |
| Gap grows with silence | `session.TestRetriesThinOutWhenManyBlocksAreSilent` | |
| Gap is capped | `session.TestWaitingStreamsShareABudgetAndAllComeBack` | |
| Back-off after closed flows | `session.TestWaitingStreamsShareABudgetAndAllComeBack` | |
| Prompt retry after a closed flow | `session.TestAHolderThatHasLostARequestDoesNotServeItAgain` | |
| Longest gap grows with blocks | `session.TestRetriesThinOutWhenManyBlocksAreSilent` | |
| Timeout follows the leg's trip | `node.TestDelayDoesNotMakeTheMeshSendMuchMoreForAPage` | |
| Timeout follows measured trips | `session.TestRacesStopOnceASlowMeshIsMeasured` | |
| Timeout follows the stream's own trip | `session.TestAFarSiteIsNotRacedForBeingFarAmongNearOnes` | new |
| Retry when a claim arrives | `node.TestNewerClaimEndsOpenStreams` | |
| Retry on a new way | `session.TestANewWayIsTriedAtOnce` | |
| One hello to a place | `session.TestACrowdSendsFewHellosToABlockThatStaysSilent` | new |
| Own full buffer is no silence | `session.TestAProgramThatPausesWhileBuffersAreFullKeepsItsDownload` | new |
| Hello after a silent ping | `session.TestAStreamThatFallsSilentInMidAnswerIsRescued` | |
| Leave a trickle | `session.TestADownloadThatTricklesStaysWhereItIsForAWhile` | |
| Trickles back off | `session.TestADownloadThatTricklesByEveryWayMovesEverMoreRarelyAndLivesOn` | new |
| Ping during a trickle | `session.TestAHolderKeepsADownloadThatTricklesByItsOnlyWay` | new |
| Stalls count as retries | `session.TestWaysThatAnswerAndFallSilentLeadToLaterPlans` | new |
| Misled hellos are no retries | `session.TestAReaderThatIsTurnedAwayTriesTheNextHolder` | |
| Next holder after silence | `session.TestSilenceSoonTriesAnotherHolder` | |
| Part of a record is a sign of life | `session.TestADownloadThatTricklesStaysWhereItIsForAWhile` | |
| Announce the size | `session.TestLinksKnowADownloadFromItsFirstBytesWhetherOrNotItsProgramSaysSo` | new |
| Tiny first records | `session.TestAProgramSoonSeesBytesOfADownloadThatTrickles` | new |
| Bound on a race | `session.TestARaceKeepsFewFlowsOpen` | new |
| Holder asks for an ack | `session.TestPagesOnConnectionsThatStayOpenAreNotHeldBack` | |
| Guess the size | `session.TestLinksKnowADownloadFromItsFirstBytesWhetherOrNotItsProgramSaysSo` | new |
| Window bounds hellos | `session.TestABacklogDoesNotDelayAFreshStream` | |
| Window halves | `session.TestWaitingStreamsShareABudgetAndAllComeBack` | |
| Overtaken hello cuts nothing | `session.TestAFewLostHellosHoldUpNoOthers` | new |
| Window grows | `session.TestAMeshThatIsOnlySlowRefusesNoConnection` | new |
| Window reopens when idle | `session.TestPicturesSetOutAtOnceAgainAfterAnOutage` | new |
| Places are kept longer after cuts | `session.TestACrowdSendsFewHellosToABlockThatStaysSilent` | new |
| Fresh streams first | `session.TestAnOverloadedHolderIsSentWhatItCanAnswerAndRecoversAtOnce` | |
| Shed an overload | `session.TestOnlyAnOverloadRefusesConnectionsAndNeverABrowsers` | |
| A busy refusal does not widen the window | `session.TestAHolderThatSaysBusyAtOnceIsSentNoMoreForThat` | new |
| Next holder after a refusal | `session.TestAHealthyHolderTakesOverFromOneWhoseServiceIsDown` | |
| Farewell | `session.TestAHolderLearnsOfALostReset` | |
| Stand-in takes over | `session.TestAnotherHolderFinishesTheSameAnswer` | |
| Stand-in after one wrong holder if nothing came | `session.TestARequestWithNoAnswerYetMovesAtTheFirstWrongHolder` | new |
| Alike answers wait longer | `session.TestAnAnswerThatIsOnlyAlikeIsNeverJoinedAndOutlastsAPause` | |
| Busy holder sends newcomers on | `session.TestAReaderThatIsTurnedAwayTriesTheNextHolder` | |
| Answer again after a lost reply | `session.TestAHelloWhoseReplyWasLostIsAnsweredAgainAndServedOnce` | new |
| Admit what the line carries | `session.TestACrowdsPagesGoOutInTurn` | |
| Overdue admission | `session.TestRacesAreNotAllAnsweredTwice` | |
| Evict for memory | `session.TestAnEvictedStreamIsBrokenAtBothEnds` | |
| Evict for places | `session.TestUnconfirmedHellosCannotLockReadersOut` | |
| Backlog behind fresh visitors | `session.TestFreshPagesGoBeforeABacklog` | |
| The oldest gets a turn | `session.TestNewcomersCannotKeepAnOlderStreamWaitingForEver` | |

## Mechanisms of `owner`

These six were disabled in the same way. The rest of `owner` was not searched.

| Mechanism | A test that fails without it |
| --- | --- |
| The guard is probed after a test | `owner.TestBothLegsAreProbedWhenATestEnds` |
| The ping's own leg is probed after a test | `owner.TestBothLegsAreProbedWhenATestEnds` |
| The leg that lost a first ping is probed | `owner.TestTheLegThatLostAFirstPingIsProbedThoughAnotherTakesTheSecond` |
| The second ping takes detours and other paths | `node.TestDroppersBesideTheStandbysConvictNoSoundGuard` |
| A guard that is only held down still serves | `owner.TestAGuardThatIsHeldDownGetsAnswersUntilItsLegIsDown` |
| A guard whose leg is down is passed over | `owner.TestAGuardThatIsHeldDownGetsAnswersUntilItsLegIsDown` |
