# retiring-a-holder-resets-everybody

State: open. Rank 2. Harm: availability.

`wick holder remove` resets every open connection to the site, also those at the holder that stays. Programs have to connect again.

**Found by.** An independent test of the core, by a model.

**How it showed.** The command signs a newer claim, and every stream under the old one ends.

**Cause.** A reader cannot tell whether the newer claim has the same holder, so it ends its streams, and the holder drops its own.

**Tried and failed.** Letting streams resume under the new claim was worked out and not built. A stream's id and ticket are all that a resumption needs, and the retired holder can read both in any hello that is sealed to the old claim. It could then take over readers' connections at the holder that stays, which is what retiring must prevent. A safe fix needs a proof from the keys of the stream's last handshake, which is a change of the wire.

**Test.** `node.TestADownloadOutlastsANewerClaimOfItsOwnHolder` is expected to fail. It was not shown again with real routers.
