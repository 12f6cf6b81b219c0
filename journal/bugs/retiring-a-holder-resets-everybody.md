# retiring-a-holder-resets-everybody

State: open. Rank 2. Harm: availability.

`wick holder remove` resets the open connections at the site's other followers, which stay. Those at the first holder go on, unless their reader runs 0.3.1.

**Found by.** An independent test of the core, by a model.

**How it showed.** The command signs a newer claim, and every stream under the old one ended, also at the first holder.

**Cause.** A follower hears of the newer claim before it is given its key. Until then it cannot tell whether it is the one that was retired, and must serve nobody.

**Fix.** Only for the router that signs. Its streams [resume under the new claim](../../docs/protocol/sessions.md#a-newer-claim), and no byte passes before that handshake. The retired holder may have read a stream's id and ticket, so the reader shows a proof from its last handshake's keys in their place. No message changes its form.

**Tried and failed.** Resuming by the ticket alone was ruled out, since the retired holder could then take over readers' connections. Keeping a follower's streams until it has its key was not built: every replaced holder would then have to keep its visitors, and every reader wait for them.

**Cost.** After a rekey that moves a site, a reader's connections fail five round trips later than before, or after 30 s if the new holder does not answer. So `node.TestNewerClaimEndsOpenStreams` now allows one more second, in which no byte may come. A program at the first holder hears of the loss of a reader of 0.3.1 after 30 s.

**Test.** `node.TestADownloadOutlastsANewerClaimThatItsHolderGetsLater` is expected to fail. `node.TestADownloadOutlastsANewerClaimOfItsOwnHolder` and `e2e.TestRetiringAHolderKeepsTheFirstHoldersConnections` show the part that is fixed, and fail without it. `session.TestARetiredHolderCannotResumeAStreamByWhatItHasRead` and `session.TestNothingPassesBetweenAReaderAndAReplacedHolder` guard the rekey.
