# retiring-a-holder-resets-everybody

State: fixed. Rank 2. Harm: availability.

`wick holder remove` reset the open connections at the first holder and at the site's other followers, although those stay.

**Found by.** An independent test of the core, by a model.

**How it showed.** The command signs a newer claim, and every stream under the old one ended.

**Cause.** A stream belonged to one claim. And a follower hears of the newer claim before it is given its key, so it took itself for replaced, and withdrew its services.

**Fix.** Streams [resume under the new claim](../../docs/protocol/sessions.md), and no byte passes before that handshake. A follower keeps its visitors standing still for 30 s, in case it is given the key.
A reader waits that long only if a holder of the new claim says that others may follow, and meanwhile asks another holder for a request that has had no answer.
The retired holder may have read a stream's id and ticket, so the reader shows a proof from its last handshake's keys in their place. That is bound to the new claim, so two retirements in a row are safe too.

**Tried and failed.** Resuming by the ticket alone was ruled out, since the retired holder could then take over readers' connections. So was a wait after every newer claim, which would hold up all the readers of a site that has moved.

**Elsewhere.** Readers and holders of 0.3.1 still end their streams. A download from the retired holder itself must end, unless [another finishes it](retirement-stops-a-takeover.md). A folder's `ETag` changed with the claim too, which was [mended later](retirement-changes-tags.md).

**Cost.** If other followers stay, a download from the retired one fails after 30 s and not at once. After a rekey that moves a site, connections fail five round trips later than in 0.3.1, or after 30 s if the new holder does not answer.
So `node.TestNewerClaimEndsOpenStreams` allows one more second, in which no byte may come. A program hears of the loss of a reader of 0.3.1 only [after 226 s](outage-over-a-retirement-resets.md).

**Test.** `node.TestADownloadOutlastsANewerClaimOfItsOwnHolder`, `node.TestADownloadOutlastsANewerClaimThatItsHolderGetsLater`, `e2e.TestRetiringAHolderKeepsTheFirstHoldersConnections` and `e2e.TestRetiringAHolderKeepsAnotherFollowersConnections` fail without the fix.
`session.TestARetiredHolderCannotResumeAStreamByWhatItHasRead`, `session.TestAProofIsOfNoUseUnderTheNextClaim` and `session.TestNothingPassesBetweenAReaderAndAReplacedHolder` guard the rekey.
The audit's check **served** now lets a retirement end only a download for which the retired follower had opened the file.
