# On an old disk, any difference shuts

## The problem

Old disks had dozens of entries in this journal, and each was mended by adding one field to one list. A field that nobody listed went back in silence.
An independent test, by a model, then found a proxy password, an option of a port and a whole restore that did so.

The rule is now that whatever a later disk has changed, an old disk has it as changed, or shut with a word. Two tests in `member/home` walk every field of the state and every setting.
They copy the disk, change the field in either direction, and give the copy the notices and items. A field that they cannot vary fails, unless a table says why.
Before any fix they failed in 60 cases of the state and 20 of the settings.

## What was built

| Change | What it ended |
| --- | --- |
| A port's manner is its whole record, less the list of files | 40 of the 60 cases |
| A grant's own notice counts, although the grant around it has ended | 2 |
| The disk is compared with the items of pages whose marks it lacks | The other 18: names, addresses, confirmations, options that give more, and those chosen after a site was claimed again |
| Each setting's row says what holds meanwhile, and a password has a local hash | The 20 cases of settings |

Those are counted from the first run's failures by their fields. The changes were not run one at a time.

## Options that were weighed

None of the others was built.

**The three options with notices of their own.** The plan was to delete the grants for `--show-link`, `--raw` and `--insist`, and to move their notices to the port's. An old disk would then have heard a withdrawal
under 0.7.0 as the end of the whole port. The later item has the same ending, so the port would never have returned. The three rows stay, and the state needs no migration but its version.

**A later password.** To turn the proxy off was planned. But `wick set proxy` would then have brought the old password back. A random password needs one command, and keeps `wick browse` working.
A hash in the sealed copy would have let a thief of an old disk test guesses.

**Changes without a notice.** An item for each would have doubled what a site takes at friends. The items of notice keys have them already, but no command waits for those.
Pages have marks, so an old disk can tell which are later than itself. Only what hides more or confirms a key is applied, since the member may have chosen again on the old disk.

**A restore under a running router.** To repeat each check while running would have touched every part that reads the directory at its start. So the router starts again.
Times and inode numbers were not trusted for `claims.db`, since some file systems keep neither. The last durable cell must be at the path instead.
A new mode, a hard link or a stamp that a full disk has emptied must not count, so a state is foreign only if its content has changed and the machine does not remember writing it.

**Room for 300 sites.** A site with a folder has about 240 bytes of decisions and 530 of notice keys. These figures are worked out.

| Option | Verdict |
| --- | --- |
| Four times as many pages | Every router would fetch 280 kB from each friend at each start, and friends with 0.7.0 would not do |
| More pages, fetched only by those who need them | It tells a friend that the member owns much |
| Shorter items | About 160 bytes a site, which is still 48 kB of a friend's 46 |
| **Decisions first, and shared out among friends** | 190 sites for each friend, with no change on the wire |

A first version shared from 46 kB on. An existing test showed that one friend had kept 50 kB of readers, so sharing starts at 54 kB.

**A removed friend.** To treat all friends of a copy as unconfirmed would have dropped the router's guards, and drawn new ones. To hold back the whole catch-up would have kept
the sealed copy from coming, which alone can say that a friend was added again. So only visits wait, and with two friends up nothing waits at all.
