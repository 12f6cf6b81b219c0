# mirroring-a-part-wipes-the-record

State: open. Rank 3. Harm: wrong answer.

If you mirror one file or subfolder of a site into the folder that has your whole copy, the copy forgets which files came from the site. A later `wick mirror --delete` then keeps those that the site has dropped meanwhile, and says that all is up to date.

**Found by.** A lead from an independent test of mirrors, by a model. It was shown with the package, and not with the command.

**Cause.** A folder has one record, whose heading names the site and the part. A mirror with another heading starts it anew. No file is lost, since whatever a record lacks counts as the member's.

**Tried and failed.** No fix was tried. Refusing such a folder would also refuse two files of one site in one folder, which works today. Each heading needs a record and a list of its own.

**Test.** `mirror.TestCopyingOneFileIntoACopyKeepsItsRecord`, which is expected to fail.
