# A backup is never replaced

**The problem.** `wick backup FILE` replaced an older backup if the new one seemed to lack nothing. Twice that rule was mended, and it still lost data.
A router on an old disk replaced a backup that had a later port, and exited with 0, because a missing port on the same router passed for the member's own `unpublish`.
Two routers that wrote to one file on a share without locks could both succeed, and both erase their keys. A stick without hard links had the same race for a new file.

No comparison can end the first. A router that has unpublished a port, and one whose disk is from before that port, write the same backup.

| Option | What it does | Why not |
| --- | --- | --- |
| Count every gap as a loss | Refuses the old disk | Each `unpublish` then needs `--force`, which becomes a habit. A port whose target changed, a second router and an inbox's key were never compared at all |
| Have the router remember which files it wrote | An old disk does not know the later file | It adds a stored file, and keeps the comparison for partial backups, and the lock |
| Move the old file aside, and write FILE | Nothing is lost, and nightly scripts go on | FILE then holds the poorer backup, and that is the one that a member restores |
| **Create a new file, exclusively** | Nothing is compared, and nothing is locked | Chosen |

A command now refuses a file that exists, before it asks for a passphrase. Given a folder, it makes a new file there, named by the time, so a nightly script needs no dates of its own.
`--force` still replaces a file, and no message suggests it. Where there are no hard links, an empty file wins the name, and the backup is then renamed over that.

**Gain.** The comparison, the lock and its wait of a minute are gone: about 110 lines of the product.

**Price.** A script that wrote to one file each night now fails until it names the folder. Old backups pile up, at a few kilobytes a site, until the member deletes them.
A crash on a stick can leave an empty file under the name.
