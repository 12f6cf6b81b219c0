# backup-drops-stay-dark

State: fixed. Rank 3. Harm: exposure.

A site that got `--stay-dark` or `--after-handshake` after its backup lost them in a recovery, and nothing said so.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Only the options that the backup has were named.

**Fix.** `wick restore`, the first rekey and the manual say that later options must be given again, and name these two.

**Tried and failed.** To turn both on at every restore would take sites down at night for members who never chose that. A backup has no notices of the lost router's, by which it could tell.

**Cost.** Two more lines from those commands.

**Test.** `e2e.TestARekeySaysThatItShutsALinkWhichWasMadePublicAfterTheBackup`.
