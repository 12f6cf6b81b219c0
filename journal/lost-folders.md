# Lost folders, old disks and the rank of followers

**Gone.** The entry stays for its reasons and figures.

Copies delete what a list omits. [The bin](bin.md) makes that recoverable, and these rules keep wrong lists from being given at all. [The protocol](../docs/protocol/holders.md) has the details.

## Telling a lost folder from an emptied one

| Option | Verdict |
| --- | --- |
| Refuse any list that drops most files | A member who tidies up is refused, and a small disk under a subfolder is missed |
| Compare the top's inode or device | It breaks a release that is swapped in by a link, and devices change between starts |
| **Remember the names, and where each disk was mounted** | It needs a file for each folder, and one command for a member who meant it |

## Lists while a part is lost

| Option | Verdict |
| --- | --- |
| Give no list | Followers keep the lost files, but also [serve what is withdrawn](bugs/lost-disk-keeps-withdrawn-text-served.md) |
| Keep all readers at the first holder | Nobody gets the lost files, though a follower has them |
| Mark gaps in the list | Followers of 0.3.1 would delete what is in them, and the holders' tags would never match |
| **Repeat the last list for the lost places** | The format stays. The stock must hold that list |

Only the first and the last were built. A walk that meets a disk which hangs is given up after 10 s, and the next goes around that disk.

## Telling a restore from a rebuild

A folder that was made anew and lacks files may be either. A wrong guess takes the missing files from the follower, or has it serve dropped pages.

| Option | Verdict |
| --- | --- |
| Always a rebuild | [The follower is emptied](bugs/restore-across-a-restart-empties-follower.md), though it may be the restore's source |
| Always a restore | [The old site stays up](bugs/rebuild-while-off-keeps-old-site.md) |
| A rebuild once a finished file differs | It failed both ways: for [an older backup](bugs/older-backup-empties-follower.md), and for [a shortened last page](bugs/rebuild-with-shorter-page-is-refused.md) |
| Always ask the member | Safe, but each build that renames a style sheet would need a command |
| **A rebuild only if it has a name or a length that it never had. Otherwise keep the files, and serve them only while the folder fills** | A wrong guess now costs a refusal and a command. The stock needs about 13 bytes for each name |

All but the fourth were built. What remains is [a backup from before the stock](bugs/older-backup-empties-follower.md).

## Telling an old disk from an edit

| Option | Verdict |
| --- | --- |
| Compare with the count at the start | A second start forgets it |
| A clock | It identifies the machine |
| **End each number in a mark that is drawn for the run** | A lost number is known after any count of edits and 15 more runs. Two runs share a mark once in 8 million |

Followers [keep the first holder's runs too](bugs/followers-part-over-an-old-disk.md), so that one which has followed an old disk sets no other back.

## The random test

`holders.TestCopiesLoseNothingAndAgreeWhateverHappens` plays a first holder, two followers and a mirror on a virtual clock, with edits, renames, unmounts, stops, old disks and states that cannot be written.
`holders.TestCopiesLoseNothingAndAgreeOnDisksThatFill` also fills the disks of the copies, and needs root. The flag `-stories` sets how many seeds each plays.

They check that no version leaves a copy and its bin, that no copy drops a name which nobody deleted, that "in step" and "up to date" are true, and that all who serve agree after 20 quiet seconds.
They fail if the bin, the marks or the check of mount points is taken out.

Of 150 seeds, one found that ["in step" could rest on an old report](bugs/in-step-said-too-early.md). A later run of 60 met two followers that had parted. After that, 150 seeds of each test passed.
