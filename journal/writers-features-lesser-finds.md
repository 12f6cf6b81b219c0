# Lesser finds in the writer's features

A model that wrote none of the code tested the inbox, invitations, the home page, the main link and pen names. It read the code, played 17 stories on six whole routers in virtual time,
and drove two real routers and their home pages with curl. It used no browser, and did not repeat the [stories with kills and full disks](inbox.md#faults).

Seven finds have entries: [a closed inbox is published](bugs/closed-inbox-is-published.md), [a cancelled file is delivered](bugs/cancelled-file-is-delivered.md),
[deliveries are left behind](bugs/deliveries-are-left-without-a-word.md), [retries never slow](bugs/closed-inbox-is-retried-at-full-pace.md),
[Release lets out an edit](bugs/release-button-lets-out-a-later-edit.md), [a pen name covers another](bugs/pen-name-covers-a-second-name.md) and
[an inbox shows which router answers](bugs/inbox-shows-which-router-answers.md). Most lay where something ends, which the stories of faults never reach.

## Mended

The home page took `~/letters` for an inbox literally, and made a folder named `~`. Such a path now starts from the home folder.

The last collection gave up on a second router that had just restarted, in 2 of 20 runs, and said that deliveries may remain. It now dials for the whole of its 20 s.

Three ways to [get a file twice](bugs/a-file-is-delivered-twice.md) are closed.

A site can no longer take an open inbox's place, a mirror cannot go into its folder, and no new reader can be called `main`.
A form that is cut short is told so, `send` says that a silent link may be revoked, and pasted HTML may have `<wbr>` in it.

## Not mended

| Find | Why it is lesser |
| --- | --- |
| A recovery at the very moment after another router's rekey lost to that claim, in 1 of 20 runs. The cause was not examined | It says so, and names `wick rekey` |
| One junk delivery at a second router gives the owner a warning, which by the code stays for 30 days | Nothing is lost |
| `wick join` with a used invitation said "You have joined" just after the inviter had removed that friend | The tunnel had yet to time out |
| Beside an allowed pen name, another name passes in a YAML comment after a quoted value, in a TOML subtable, on a stray line, under an unknown key (two cases), and on the second line of an HTML comment or a reStructuredText field | Alone, such a name is not looked for either. Before, the pen name held the file back by luck |

## What held

- Fifteen empty files with odd names arrived under safe ones. The names had line breaks, escapes, bytes that are no UTF-8, 254 bytes, and the inbox's own hidden name.
- Three senders at once each delivered a file of one name.
- Forms that were cut off after 10, 70,000 and 300,000 bytes left nothing on either router.
- An inbox inside a site was refused, also by a symbolic link and a path that did not exist yet.
- A link and a nickname for it gave one delivery. An inbox's answers had no date.
- A revoked main link stayed shut after a rekey, and after a backup from before was restored. The latter printed the old link once, and `status` had the new one a minute later.
- Invitations were read in capitals, in quotes, doubled, with soft hyphens, and from quoted and folded mail. One that was used while the inviter was off worked when that returned. A friend stayed unconfirmed through a restart.
- Markup in titles, file names, authors and searches stayed text. The page refused requests without its secret or its token, and a field could pass no flag.
- The feed named no held-back file. The logs had no link and no invitation.
- A pen name outlasted an edit, covered no name that was added beside it, and ended at once with `--undo`.
