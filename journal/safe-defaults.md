# Less to learn, and safer defaults

## The problem

A trial of 0.4.0 as a new member met 36 commands in the help and seven new terms to publish a folder. Mending a typo took a signed essay off its site.
A reader with no tunnel waited 45 s, and was told that the site might be off. A reading of the code found seven warnings in place of safe defaults.

## Pen names

The search only said whether a file had an author. Blanking the pen name out of the bytes first would miss packed and UTF-16 text, and could not say which name was found.
So each finding now yields its whole value, and a file passes only if all values are allowed and nothing is left unread. An author whose name cannot be read is never allowed.
Among the files that real programs saved, that leaves PowerPoint's comments, RTF's tracked changes, and Matroska, QuickTime's own tags and five rarer kinds of sound.

A second router must keep such a file while the folder's disk is away, and drop it when the name is withdrawn. So the edition remembers the names.

## The link that publish prints

The obvious design has `publish` print a reader's link. Then `status`, `claim` and a recovery would show another link than the one handed out, a restore would pause it, and links from earlier releases would still last for ever.
Instead the main link can be revoked, by the same notice as any other. Its successors derive from the block key, so an old disk and the phrase both arrive at the present one.

## The warnings

| Warning | Now | What stays, and why |
| --- | --- | --- |
| Move the keys onto paper | At a terminal the first site shows the phrase and stores no key. Later commands ask for it | A script or a button cannot copy words, so it stores the key and warns. |
| Keep the main link to yourself | It can be revoked | |
| Readers can list all files beside a front page | At a terminal it asks, and the default is no | Scripts that publish and then mirror are documented, and a mirror needs the list. |
| The program also listens outside | Refused | A program that starts later is not examined. |
| After a takeover, run it again with `--new-links` | At a terminal it asks before signing | Only the member knows whether the router was lost or seized, and new links shut every reader out. |
| Rekey on different days | At a terminal, several are rekeyed only after a yes, or a seizure | Spreading them unattended would keep the keys or signed claims on the disk, and lost sites down, for days. |
| `--insist` lifts five checks | A refusal names its own check, and the bare flag lifts only those that refuse the program | If none does, the bare flag lifts all, and says so. It is documented for refusals that only a visitor meets. |

## A reader with no friend up

Failing whenever no tunnel is up would lose the first page after a start, and after every short cut. So a reader waits until 15 s after the start or the last change among the friends.
After that it waits 3 s, because a friend that has long been away is dialled every 2 s, and a request just after the line returns must succeed.

## Words

Messages say "site", "first router" and "second router". `block` and `holder` remain as other names of their commands, and JSON is unchanged. The help shows 12 commands.
