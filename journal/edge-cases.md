# Edge cases that the manual leaves to the program

When [the manual was rewritten](manual.md), these finer rules and limits were taken out of it. In most of the cases, a command or `wick status` tells the member what to do.
They stand here in the manual's earlier words, each group with the entries that give its reasons.

## Published folders

See [folder-privacy](folder-privacy.md), [held-back](held-back.md).

These rules go by the name that the folder lists. A second name that some disks give a file, such as `GIT~1` for `.git`, opens nothing.

If the router cannot read a file just now, readers are told that the site is not available, and never that the file does not exist. The same happens
when the folder's disk or network share has not answered for 10 seconds. New readers then go to a second router, if there is one.

Replies do not show your clock, your files' times or their paths on your machine. A download that was interrupted can be resumed. The dates that programs such as `wget` and `rclone` compare are made up from each file's content, so they notice every edit. An option that takes only newer files, such as `rclone --update`, does not.

Pages may have tables, footnotes, and links to headings in any script. A heading has the name that GitHub would give it, so `## Über uns` is
reached by `#über-uns`. You can also choose the name, with `## Title {#name}` or `<a name="name"></a>`.

Other HTML is shown as text and is never run. The page leaves out comments and *front matter*, which is the block of properties between two lines of `---`
at the top. Readers can still see both in the plain file. A text is shown plain if it is over 1 MiB, is not in UTF-8, or would take the router
too much memory, as a table of more than about 50,000 cells does.

| Kind of file | Where wick looks |
| --- | --- |
| Pictures | It reads the Exif, XMP and IPTC tags, also of pictures inside most other kinds of file. |
| PDF, RTF, office documents and e-books | It reads the properties, the authors of comments and tracked changes, and the files that a PDF has attached. |
| Old office documents, such as `.doc`, `.xls` and `.ppt` | They keep names in too many places, even in deleted text. So it holds all of them back, and says "perhaps an author". Save them in a newer format. |
| Sound and film | It reads the artist, and the place that a telephone records. |
| Markdown, HTML and other text | It searches front matter, `<meta>` tags and comments for fields such as `author:` and `location:` and for words such as "written by". A comment that looks like a bare name or a signature counts as "perhaps an author". |
| ZIP, tar, gzip and bzip2 archives | It unpacks up to 64 MiB, and examines each file inside as if it lay in the folder. A tar also records the account that owned each file, and any but `root` counts as "perhaps an author". `tar --owner=0 --group=0` leaves it out. |

wick also holds back a file **that it cannot read to the end**, and says so. That covers an archive or document that is half written, damaged or encrypted, that unpacks to more than 64 MiB,
or that is packed more than five times over. It covers packings that wick does not open, such as 7z, RAR, xz and Zstandard, pages of over 16 MiB, BigTIFF pictures, JPEG XL pictures that were made from a JPEG or have packed tags, MOBI books and DjVu books with annotations.
Check such a file yourself and allow it, or publish its contents unpacked.

A file's content decides its kind, so renaming it changes nothing, except that Markdown's own comments count only under a name such as `.md`. But **finding nothing proves nothing**. wick does not read what a text says or a picture shows,
and does not know every format. In a comment it can miss a name that stands in the middle of a sentence, or that is also an ordinary word. Of a long picture, sound or film it reads only the parts where such things usually lie.

## Mirrors, bins and history

See [copies](copies.md), [bin](bin.md), [history](history.md).

`wick mirror` refuses a folder that overlaps a second router's copy, which only that router may write to.

Some routers cannot show whether their files are newer than your copy's: a new one after a lost laptop, and one that was set up by hand.
From those, `mirror` takes only additions. If one would replace or remove a file, the command changes nothing and fails. Run it once with `--older` if you want that router's files.

If the site is in doubt about a file, or cannot read it, your copy keeps its version, and the command names the file and fails.

Of a file that changes faster than it can be copied, such as a log, you get one whole version that the site had while the command ran. That fails, with a message, if a file above 256 KiB
is overwritten faster than the site's own router can read it, or if that router has too little room for a passing copy of it.

A link to one folder or file of a site copies just that. Whatever a site sends, `mirror` writes nothing outside the copy, and makes no hidden files, symbolic links or
executable files for it. It follows no link in the copy, and refuses a name that your disk takes for another file's. It refuses a site with more than a million names. It waits while a site works out the hashes of new files, and gives up on one
that has been out of reach for two minutes. It succeeds only if the copy is complete, so a script can rely on that.

A site that is a program has no list, so copy that with `wget -m` through the proxy. The list's format and the mirror's speed have a page of their own.

What a restore replaces goes to a bin in that folder, and other files stay. The command fails if no second router within reach keeps some file, and names it. It fails too if the history does not go back so far, and writes what there is. It also names the files that may have changed several times while no second router was up, since it may lack the right version of those.
The same commands work on a second router, with its own bin, even while it is stopped. Its times may be off by 10 seconds.

A file stays for 30 whole days by the machine's clock. After that the second router erases it, or else the next run of `wick mirror` does. Once a router no longer follows the site, as after `wick site forget` or a takeover, the bin is yours to erase.

A file goes earlier only if the disk needs the room for the site's present files. Earlier versions of files that keep changing go first, and then the oldest files. A large loss does not give way until you have confirmed it, so the second router lacks the new files that do not fit.
While the disk has less than a tenth and less than 2 GiB free, or is as short of inodes, a file that keeps changing also keeps only about 20 versions. `wick mirror` and `wick status` say when files have gone early.

## Programs

See [visitors-address](visitors-address.md).

If such a TLS, mail or ssh server appears later or has an unusual port, or a restored port leads to one, the router turns visitors away and `wick doctor` says why. The router's own proxy, forwards and metrics are never published.

A Unix socket cannot be reset, so to its program an upload that is cut off ends just like a whole one. It therefore gets only visitors who speak HTTP, TLS or ssh, which mark
their own ends, and all others are reset. Add `--insist=ends` if your program's protocol marks its ends too.

A private page may also appear later, or only under some host name. So when a visitor asks for one, the router holds the answer back, and first tries
the page itself as the visitor did: under the same name and path, and with the same password and cookies. If the page is there, or the try fails, that visitor is refused. If it is there under one of the site's own names, all visitors are, and `wick status` says so.
The router knows such a page by the way its server writes it, so an article or a post about one shuts nobody out.

A web server gets only visitors who speak HTTP/1 or HTTP/2 in a form that the router can read. It could not keep a private page from any others.

## Keys, links and backups

See [recovery-phrase](recovery-phrase.md), [revoking](revoking.md), [one-commit-point](one-commit-point.md).

wick shows the words, and has you type them back from your paper. After a mistake it asks again. If you give up, the same words stay on the
router until you next run the command. If the command is killed or the power fails, your paper stays good too: run it again, and type the words. Four letters of each word are enough.

A command that changes keys, such as this one, `rekey` or `block forget`, takes effect in one step. If it is killed or the disk fails before that step, nothing has changed, and no later
command finishes the work. Keys are erased only afterwards. If that erasure fails, the message says whether the keys may still be there, and you keep your paper in either case.

Any holder can make a block public without the key. So `--unlisted` signs a newer claim, and that shuts off every other holder: invite a second router again. If the block is unlisted on this router already, it signs only while a friend is up, and keeps the holders that you have invited.
On a holder that was set up by hand it then signs only if the mesh says that another holder has made the block public, because the claim shuts off the first holder too.

A former reader can open no page, and their traffic stops at your site's heralds. A good reader's first page in each hour then takes about half a round trip more.
That needs a site with at most 765 links and second routers. After recovery from paper it starts again with your next revocation, or when you add a revoked name again.

`backup` and `keys remove` refuse to replace a file that has something which the new one would lack: a key, a block, a newer claim, a port, a reader's link, a revocation or a nickname.
Only on the router that made the file may a nickname be missing, or a port of a block that has not been rekeyed since, because there you have dropped it yourself. If you are refused, choose another file name, or add `--force` to give up what the message names. It names all that would be lost, and a block stands for its ports and links.

You may have taken a folder down since you made the backup, and on another machine a port may belong to another program. So `restore` *pauses*
every port and every reader's link. Look at them with `wick site list` and `wick link list`, drop what you do not want with `wick unserve` and
`wick link remove`, and then run `wick site resume NAME`. A link that the router or the mesh knows to be revoked never returns.
A restored block also has two legs and one guard, whatever the backup says. If the backup had it less well hidden, `restore` prints the command that brings that back.

There are two exceptions. If the router that made the backup is still on the same machine, whatever it publishes now is not paused. And if you
restore a block onto a router that has it already, every port that the router does not publish now is paused.

A block may return to its first router after another has had a newer claim on it, through `restore` or `rekey`. You may have dropped ports on the other router meanwhile, so the ports from before are paused too.

`rekey` waits for a friend, because it must know the claim to beat. It also beats earlier claims that your friends have not seen, if they are half a minute older by the two routers' clocks.

## Second routers

See [holders-that-merge](holders-that-merge.md), [floors](floors.md), [lost-folders](lost-folders.md).

| If | Then |
| --- | --- |
| The second router has been off | It first gets the edition from any holder that is up, and leaves readers to that one meanwhile. |
| It returns, and no other holder is up | After looking for 5 to 15 seconds, it serves its files, but no link that was revoked meanwhile. If it has caught up from another follower and has not met the first router since, it waits as in the next row. |
| It has missed a change, and no holder with that is up | The mesh tells it so, and readers wait as for a site that is off. If no such holder will return, run `wick confirm NAME` on the second router to serve the copy as it is, until it misses a further change. It cannot know of a change from the first router's last 15 seconds, or from across a split. |
| Its directory has been put back from a backup | It waits in the same way, until it has met a holder. Files in its copy that are later than its directory stay. It notices a snapshot of its whole file system only from the sealed copy, and so only if a friend who is up has had a later one. |
| The first router has been off, or a split of the mesh has parted them | The second serves alone, and follows again as soon as the first is within reach. |
| The first router's folder, or a disk in it, is missing or can no longer be read | The second keeps those files and serves them, and `status` on the first names each place and its cause. Changes to the rest of the folder, and `wick allow --undo`, still reach the second. Mend that, or run `wick confirm FOLDER` there to go on without those files. A share that hangs or gives errors must be unmounted first, and a folder that is gone altogether must be made again. |
| The first router's folder is made anew, while that router is off or over more than 10 seconds | That may be a restore. Once the folder has stopped filling for 10 seconds, versions that the site has never had are published. Earlier versions and missing files are in doubt, until you fetch them back as in the next row or run `wick confirm FOLDER`. If the folder has a name that the site has never had, it counts as rebuilt, and the missing files as deleted. |
| The folder has lost over half of its files while the first router was off | The missing files are in doubt in the same way. |
| You run `wick mirror LINK FOLDER` into the published folder | That fetches the missing files and the later versions from the followers, and moves what it replaces to the bin. It names the files that no follower has. A version that the site has never had counts as your edit, and stays. |
| The first router is on an old disk, and you run `wick allow --undo` there | No holder serves the file once it has met the first router. |
| The disk of the copy is not mounted | The second router turns visitors away, writes nothing, and says so in `status`. Mount the disk, or run the same `wick second-router join` again to copy the site anew without it. |
| A file changes faster than it can be copied | The second router fetches one whole version after another, and skips those in between. |
| A file takes long to copy | The second router shows the version before it for up to 15 seconds, and then passes the new one on from the first router. If the first router or its disk fails within those seconds, the version before it stays. |
| You delete a file, or unpublish the folder | It moves its copy of the file to a bin for 30 days, or stops serving the folder. The mesh tells it of an unpublished folder, or of `--no-list`, even if your router is off by then. |
| Somebody changes a file in the copy | The changed file moves to `.wick-mirror/changed` inside the copy, and `status` names it. The site's own version is fetched again. |
| The copy's record in `.wick-mirror` is lost | The second router reads its files again, and serves those that match the edition. |
| The second router's disk cannot take a file, as for its name or size | It copies the others, passes that one on from the first router, and says so in `status`. |
| Somebody adds a file to the copy | The file stays there, and is never served. |
| The second router takes the block over with `wick rekey` | Its copy becomes a published folder like any other. If that has files which did not come from the site, the command names one and pauses the port. So it does if the copy may be out of date, or has files that are in doubt. Move away what must not be served, and run `wick site resume NAME`. |
| A front page cannot be shown, in a folder that was published with `--no-list` | The copy gets an empty file named `index.html-withheld` in its place, which hides the names beside it there too. |
| The second router's member unpublishes a copy | That copy stays down, and no further one is published, until they run the same `wick second-router join` again. |
| A new router invites it again, as after a lost laptop | The two merge what they have, as after an old disk. Files that the new router lacks, or has in an earlier version, are in doubt. |
| Only one of the two has been upgraded from 0.4.0 or earlier | They do not meet, and `status` on the upgraded one says so. |
| The block publishes several folders | It copies up to 32. One, at first that of the lowest port, is the folder that you named, and the others lie in `.wick-ports` inside it. Each stays where it is while it is published. |
| The site is a program | Nothing is copied, and visitors are passed on to the first holder. If the second router runs the same program, publish it there with `wick serve`. Links then stay in step, but the program's data is yours to share. If a router joins after the block has had a newer claim, the programs that it had published are paused until you run `wick site resume NAME` there. |

A holder can also be set up by hand, with `wick backup essays.age essays` on the first router and `wick restore essays.age --no-keys --resume` on
the second. It hears of revoked links, but its files and new links are yours to carry over. To have it follow, invite it, and join with its folder.
Never copy a router's directory instead; if you have, run `wick renew` in one copy. From then on, a friend, block or port that you take back on one stays on the other. If the other was off at that moment, it may pass for an old disk, and pause the same thing until you resume it. A revoked link is still dead on both. They also share their followers, so one that either router tells to stop stays so until it hears from the other.

Whatever the site has that differs from your folder is put in doubt, since the retired router may have made it up.

The followers that stay need the newer claim's key from a holder. The command waits up to 30 seconds for those that are up, and names any that lacks it.
One that is off cannot serve until it has met a holder with that key. The same goes for `--unlisted` on a block that is unlisted already.

## An old disk

See [old-disks](old-disks.md), [sealed-copies](sealed-copies.md).

| Since the copy was made, you have | The router that returns |
| --- | --- |
| Revoked a link, retired a holder or rekeyed | Refuses that link, or stops serving the block until you rekey it |
| Withdrawn an invitation, or had it used | Refuses that invitation. A router that did join goes on following, and `holder list` shows it as `(unknown)`. Retiring any holder, or a rekey, shuts it off |
| Unpublished or replaced a port or a folder, or stopped listing one | Does not publish it, or does not list it |
| Turned off `--show-link` or `--insist` | Turns it off |
| Given up or forgotten a block | Gives it up, and pauses its ports |
| Changed `--legs` from 0 or 1, turned off `--all-guards`, or turned on `--stay-dark` | Goes to two legs, uses one guard, or stays dark |
| Held a file back again with `allow --undo` | Holds back all of that folder's files that name an author or a place, until you allow them again, which you may do before it starts |
| Removed a friend | Removes that friend, once another has brought it up to date |

This holds from the moment that a friend has stored the news, for which those commands wait. They say so if no friend has, and fail if another holder goes on serving what you took back. Those that take a link or a port from a block fail on a router whose claim has been replaced, since only the router with the newer claim decides who gets in. It does not cover what you took back with wick 0.3.0 or earlier, other than links and claims.
The two rows about flags do not cover 0.3.1 either. For 30 days, `wick status` lists whatever the router has lost in this way.

With a `wick renew` between the copy and your change, or after the copy was put back, the router cannot always tell whether it is an old disk or one of two routers that have parted.
It then *pauses* the friend, port or invitation instead of dropping it, and `wick status` says so. Remove what you had taken back, and keep the rest with `wick friend resume NAME` or `wick site resume NAME`.

What you have added since comes back from your friends. Each keeps a *sealed copy* of your decisions, which it cannot read. You may have taken something back with no friend up, so whatever lets somebody in returns paused. `wick status` shows it all.

| Since the copy was made, you have added | It returns | To agree, run |
| --- | --- | --- |
| A friend | Paused | `wick friend resume NAME` |
| A port, a folder, a reader's link or an invitation | Paused | `wick site resume NAME`, after dropping what you do not want |
| A follower | At once | |
| `first_hop_friends`, a lower cap, `uplink_mbit`, or a proxy or metrics that are off | At once, a moment after the router has caught up | |
| Any other setting | As a remark. A password is not kept | The `wick set` that `status` prints |
| A block | As a remark, since the copy holds no key. Its ports and readers follow it, paused | `wick keys recover` and `wick rekey NAME` |

No command waits for the sealed copy. An addition reaches one friend within 20 seconds of running, the others in turn, and all when you stop the router. With a small `monthly_gb` on either side it takes ten minutes.
What no friend has got by then is lost with the disk, except for readers, whom a follower gives back too. Each friend has room for about 700 readers or 400 ports.

The copy has no nicknames or forwards, since those hold other people's links. Nor does it bring back `wick allow`, `--public`, a block's flags, or new options on a port that the old disk has.
Only a directory with your `identity.json` can open it, also after `wick renew`. What you ask for on the old disk stays, even before its router has started.

A reader's name gives the same link as before, unless that was revoked. Only the mesh knows that, so add readers once the router has a friend up. Before then, `link add` makes a further, random link
if it can tell that the directory is a copy. It cannot tell after a snapshot of the whole file system, and then warns that the link may not work.

If your published folder came back from the old disk too, the router and its followers merge what they know, file by file. For that, a first holder waits up to 6 seconds for its followers when it starts.

| The file | Readers get |
| --- | --- |
| Was changed, added or deleted in the lost time | The later state, from a follower |
| Has a version in your folder that the site has never had | That version, and followers move theirs to the bin |
| Was changed on both sides in any other way | Nothing, since it is in doubt |

`wick status` names the files that differ from your folder. Fetch them back with `wick mirror LINK FOLDER`. For a folder on another port or address, write `LINK:8000` or `2.LINK`: the command refuses to fill it from the wrong one.
To go on with the folder as it is, run `wick confirm FOLDER`, or `wick confirm NAME` for all of a block's folders. A mirror that has had later files keeps them until then.

The mesh may show that the site has had changes which no holder within reach has. Your router then serves only the files that are new since, until a follower with those changes returns or you confirm.
That can also happen if only the router's directory was put back, since it cannot tell a later folder from an old one with an edit.

## The inbox

See [inbox](inbox.md).

An inbox is full once the largest file would not fit, or its disk has less than 256 MiB or a twentieth free. Senders are told so, and `wick status` tells you.

If the inbox is full, or does not answer within a minute, a copy waits in your router's directory, and `wick outbox` shows it. The router retries at random times, which do not show when you come online:
every 30 s on average at first, and every hour once eight hours have passed. To try now, run the same command again. The file still arrives once.

It keeps each delivery for 30 days after that was collected, within the same limits. So if your computer is lost, recover from your phrase, run `wick inbox FOLDER --as NAME`,
and have the second router join again with the same folder. If you recover on the second router itself, make its folder the inbox.
Closing the inbox, `wick second-router remove` and `wick rekey` collect first, or say what remains.

## Reading

See [browser](browser.md), [browser-leaks](browser-leaks.md), [interface-tcp](interface-tcp.md).

You can also type `library.wick` into the address bar. The browser then asks you to click once, so that a page cannot try
nicknames behind your back.

Pages and downloads carry on when your machine's own address changes, as when it joins another Wi-Fi network. Only a site that you open by `https://` may have to be loaded again.

If you accept a site's own certificate to open it by `https://`, wick cannot keep the links of pages that use it from that site.

Firefox also keeps its own compiled code there, so that it starts sooner. Everything else goes when you close the browser: pages, history, extensions, and whatever sites have stored in it.
A power cut can lose the last 20 seconds of bookmarks.

The browser asks before it saves a download, and keeps what arrives in memory until you answer. Leave that question switched on, or Chromium's downloads go when it closes.

On Linux, wick's own commands take a link or an invitation out of that list as soon as they have started.

Browsers keep some features, such as cryptography in scripts, for pages that they count as *secure*. At most one site counts as secure: the one that you start the browser with.

You need `--secure` only for a public site. Any page can test whether a link that it knows is the secure one, and everyone knows the links of public
sites. So with `--secure`, other sites can find out that you started at that one. A secret link is known only to those who were given it.

Anyone who can use the proxy reads as you. So other machines may use it only with a password of ten characters or more, and any
user name. The password and all that you read then cross your home network unencrypted. With a password, Chromium loads a
page's pictures six at a time, which is slower, and a change of your address can break off requests that wait for their turn.

`wick connect LINK PORT` joins its standard input and output to one port of a site. It ends when both its input and the site's answer have ended.
It fails unless the site's program has read all of the input. A pipe cannot show a break, so check its exit status. Only the program's own answer can say that it has also stored the input.

The site's router can see what a program has read only if both run on one Linux machine. Otherwise, success means that the system has accepted the bytes for that program.

On systems other than Linux, a UDP forward on all addresses may answer from the wrong one.

The mesh's addresses are `fd77::/16`, and your own is `fd77::1`. After `wick tun` stops, they stay unreachable until the next boot, so
that no packet for them goes to your provider.

When `wick tun` is stopped or its terminal is closed, its connections are reset. If it is killed, they are reset when it next starts.

When a look-up fails, programs try the name again with each *search domain* of `/etc/resolv.conf` behind it. The name server catches those names too.
systemd-resolved must be told of each search domain, so a second process stays root, and does only that, within a second of each change of network.

A nickname gets an address of its own, which begins with `fd77::1:`, so that the interface knows which connections must be kept from telling the site that nickname.
The address lasts until `wick tun` stops. A program that still uses it afterwards gets "No route to host" until it looks the name up again.

The interface alone moves 1.2 GB/s (the median of `sudo go test ./internal/access/tun -run '^$' -bench Download -count 5` on a busy 32-core EPYC).

## The router and its line

See [router-directory](router-directory.md), [reaching-friends](reaching-friends.md), [stalls](stalls.md).

You can stop it at any time, and killing it or losing power is safe too. Connections that are under way then end with an error, except for a download that the site's other router can finish. The router stays until their other ends have heard of it, which takes a round trip, and at most five seconds.
An end that does not hear gives up within 4 minutes.

Commands take effect while it runs, and leave connections alone unless they take away the proxy port, forward or block that those use.
If the router cannot apply a change, `wick status` says so until you put it right. A port that is in use is tried again each second.

A command that is stopped halfway has either happened or not, and `wick site list`, `wick link list` and `wick friend list` show which. The router looks at its directory each second, so it enforces what those lists show
even if the command never told it. There are two exceptions. Settings may be half edited, so the router applies them only when a command such as `wick reload` asks, and until then `wick status` says that they have changed.
And `wick site forget` erases a block's key last, so run it again if it was stopped.

Commands reach the router through a socket in its directory, which it makes again if something deletes it. A command that cannot reach a running router fails, and says so.

You can still take access away on a full disk, because the router keeps a few spare files that commands can write over. That may not work on a file system that never writes in place, such as Btrfs or ZFS.
A router also obeys every revocation that it hears of from the mesh at once, even while its disk is full or does not answer.

The system allows a program only so many open connections. When only 32 are left, the router keeps those for its files and your commands.
It refuses further connections, and `wick status` says so.

The monthly count includes 48 bytes of headers for each packet. If your router is the only link between parts of the mesh, your sites answer only in the largest once the cap is reached, and `wick status` says so. What is under way at that moment still arrives, which is about 128 KiB for each transfer. A crash can overstate it by 0.2% of the cap, between 64 KiB and 1 GiB.

The service is given those folders as it starts, and so is a container. If you rename or delete one of them, the router stops serving it and leaves its readers to a follower. Once a new one is in its place, run `sudo systemctl restart wick@$USER`.
Do the same if such a folder is a symbolic link that you have pointed elsewhere. The router cannot notice that, but `wick doctor` does.
If you often replace a whole site, as some site generators do, publish a folder inside `~/Public`, which needs no restart.

- **It asks your gateway for a port,** which means asking it to let friends' calls in, and puts the gateway's address on your card. Gateways call this feature UPnP or NAT-PMP. It does not ask under a VPN, or if you have set `public_addresses`. It knows a VPN that imitates Ethernet and takes the default route only by its interface's name, such as `tap0`.
- **It learns its public address from its friends,** and tells them when that changes. It never asks an outside server.
- **It finds a friend whom it cannot reach,** by sending sealed notes through a friend in common. Just after a move or a new friendship, a short chain of other routers will usually do.
- **It tries another UDP port, and then TCP,** when the usual port fails, and goes back when it can. It also tries TCP when UDP is slow, since some providers throttle UDP alone, and stays there if that is twice as fast. The connection looks like random bytes. It does not imitate HTTPS or pass through a web proxy.

Two routers that both lack an open port can still meet, if a friend in common tells each where the other is. That needs gateways which leave the port number of an outgoing call unchanged, as most do.

Downloads carry on through these changes, though perhaps not through a sleep of several minutes.

| Change | Longest pause |
| --- | --- |
| One side gets a new address, wakes from a short sleep, or loses IPv6 | 1.4 s |
| The line starts to drop large packets | 1.6 s |
| Both get new addresses, and have a friend in common | 2.4 s |
| The gateway restarts or stops passing the usual port, or UDP becomes blocked | 3.7 s |

These are the worst of two or three runs of `sudo go test -v ./e2e/homenet`, on a busy 32-core AMD EPYC virtual machine. Its links add no delay, so expect a few round trips more.

Wi-Fi and mobile lines hold packets now and then, or stall for a second or more. The first long stall interrupts a tunnel briefly. After that the router waits for such a line,
for up to 5 s, and prefers steadier friends where it has the choice. Other members' traffic goes round it meanwhile. A line of 64 kbit/s is enough to stay connected to a few friends.
