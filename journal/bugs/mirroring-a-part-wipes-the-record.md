# mirroring-a-part-wipes-the-record

State: fixed. Rank 3. Harm: wrong answer.

After one file or subfolder of a site was mirrored into the folder of a whole copy, a later `wick mirror --delete` kept the files that the site had dropped, and said that all was up to date.

**Found by.** A lead from an independent test of mirrors, by a model.

**Cause.** A folder had one record, whose heading names the site and the part. A mirror with another heading started it anew, and the kept list with it.

**Fix.** Each further heading has a record and a list of its own. The first keeps the plain names, so existing copies are read as before.

**Tried and failed.** Refusing such a folder would also refuse two files of one site in one folder, so that was not built.

**Cost.** A file that two of the records name is set aside as changed when the other mirror has replaced it.

**Test.** `mirror.TestEachPartThatIsCopiedIntoAFolderKeepsItsRecord`, in both orders. Its first case failed before the fix.
