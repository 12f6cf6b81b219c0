# Notes of earlier releases

These notes stand as they were written for each release. [The changelog](../CHANGELOG.md) has the upgrade steps of 0.6.0 and later.

## The full notes of 0.7.0

### Later upgrades

- `wick release fetch FRIEND FOLDER` [gets a newer release from a friend](../docs/upgrading.md) who has run `wick release offer`, even if the two routers cannot otherwise talk. It needs a key or a checksum, refuses an altered or older release, and installs nothing. Both routers need 0.7 or later.
- The metric `wick_build_info` has the router's release.

### Speed

- A first page takes one round trip in place of two, and so does every later request of a visit. A first request with a query or a cookie still takes two. So does one to a site on macOS or Windows, unless it is for the front page and the browser asks for its default language.
- A recording and a seized disk show no link, and no request from before the last six minutes but a bare `GET /`, with the browser's make, version and system. With a hostile friend's help, they also show the addresses that began visits while the router was off, and in the hour before.
- Each router keeps a few small files in `slot-keys/` for this, also if it has no site. No backup needs them.
- In `wick browse`, a published folder's styles, scripts and pictures come with their page, unless it has a depot. Forms within a visit, `wick mirror` and the home page's news each take a round trip less. So do `wick tun` and `mesh.Dial` at an unlisted web site.
- nginx compresses its pages through the proxy. Folders compress texts of up to 32 MiB, in any encoding. Seeking in a newly published film no longer waits 2 s each time.
- Routers on narrow lines add a *toll* to their routes, which spreads traffic over the mesh within about five hours. [In simulations of home lines](../docs/performance.md#a-mesh-with-tolls), half as many large downloads fail once that has happened after an upgrade, and far fewer among members who join later. A calm page takes about 15% longer among 9,000 routers. By a model, it is about a third longer among a few hundred.
- On a full uplink, a tunnel whose pages wait takes some of the rate of downloads that go to another friend.
- Routes, guards and entries leave a router that keeps standing still, or whose line falls under 0.8 Mbit/s, in about 20 s. Measuring lines for that adds 0.2 GB a month for each friend, unless the router saves traffic.
- A router whose `uplink_mbit` is not set measures its upload speed as it comes online. It sends each of up to four friends at most about 200 kB for this, once an hour at most.
- A router that restarts within about 16 s beside a friend who is off reads and serves after 6 s, in place of 20.
- When a site has been off for over a minute, `wick browse` says so within 5 s and keeps trying. Readers send such a site far fewer packets, and one with a good link can tell that it is away.
- A router whose processor is late causes fewer routing updates, and takes some seconds longer to repair its routes.
- A line that loses packets and has a round trip of 400 ms or more, such as a satellite's, carries spare packets from which lost ones are restored, so a loss seldom stalls it. Its rate starts at 20 Mbit/s at most and rises with what it carries, so a download no longer floods it.
- A site whose router restarts answers the readers who were waiting as soon as it has caught up. A reader who was cut off from the mesh gets its pages sooner when that ends.
- A site's record shrinks from 813 to 525 bytes, and the file `day-keys` is wiped.

### Busy sites

- `wick claim NAME --depot` leaves encrypted copies of a site's files with its guard, so each crosses your line once. The guard passes the smallest 16 MiB to the site's heralds, which share a crowd. In simulations, a site on 10 Mbit/s then [serves 100 pages a second](../docs/performance.md#crowds). `wick status`, `wick doctor` and the home page offer this to a crowded site.
- Readers cannot tell from a depot what others have read. But the guard and the heralds see when the site changes, and one that has a link can tell which pages it sends.
- Depots replace shelves. They take no ranges, and of a program only the front page and the pages in `/sitemap.xml`.
- Your router may lend up to 1 GiB of disk to such sites while it runs. `wick set depot_mib 0` refuses that.
- Readers who have vanished amid their pages no longer make a site count as crowded, or refuse others.
- `--wide-leg` replaces `--all-guards`. It looks for one guard with a fast way, in place of using three.

### Writing without a terminal

- A double click, the menu entry of the Debian package, or `wick open` starts the router and opens the home page. With no router yet, the page offers to join.
- The home page has buttons to accept an invitation, send a file, invite, be or retire a second router, answer a doubt about a site's files, and put the keys on paper. Its messages no longer tell you to type commands.
- "Make a page of it" turns a Word or OpenDocument file into a Markdown page that has its text and not its author's name, for publishing or sending. The document is not changed.
- A published Markdown page has its heading as its title, a link to the front page, and a book's type. Lists, feeds and the search use those titles.

### A site that exists already

- A folder answers `/about` with `about.html`.
- `wick publish` and `wick doctor` look at a site's front page, which for a program is a `GET /` from this machine. They name addresses that lead out of the mesh, and the name that a program must accept.
- Of a folder, they also name the front page's broken links, and a former address in a redirect or the sitemap. They say if the folder has PHP, or is a site generator's source.

### Windows

wick [is tested under Wine](../docs/install.md#windows), without a browser or a cloud service, and has not run on Windows itself.

- `wick service install` and `wick join` start the router at each login, without a window.
- Advice is quoted as `cmd` needs it, and paths no longer have doubled backslashes.
- A mirror gives look-alike names to files whose own names Windows refuses.
- Chrome and Firefox are found in a user's own folder too. `--browser edge` uses Edge. wick does not choose that unasked, since no test has shown that it keeps links from Microsoft.
- A scan no longer opens a file for reading, which could make an editor's save fail. Files that a cloud service manages count as files.

### Nights and splits

- Sites are served, and links revoked, however much of the mesh is off. When the mesh splits, anyone with a site's link can tell which side its owner is on, as was already so on the larger side.
- A second router and its first router agree on a few of the mesh's steadiest routers, and only the side that reaches most of those goes on. So a second router serves alone through the night, and no split gives readers two versions. The [exceptions](../docs/promises.md#folders-and-copies) need a snapshot of the first router to be put back.
- That choice follows the mesh while the two meet. If most of the chosen routers are lost at once, others are chosen only after `wick confirm NAME`, for which `wick status` asks.
- `wick doctor` asks a router that stays on for two friends whose routers stay on too.
- A mesh no longer keeps a wrong time after its clocks are set right.
- Many rare ways for a reader to get an earlier page after a later one are closed. They involved several second routers and quick edits, a meeting that stalled one way, or a first router that failed amid an edit, restarted amid a split or was put back. A page in such a state now waits, or gets 503.
- A change that the first router's full disk never took, and that you undid while it was off, no longer comes back from a second router. Such a file is in doubt until `wick confirm`.
- A page that was edited twice just before its first router failed is no longer refused.
- When both of a site's routers restart just after an edit, the second waits for the first before it refuses that file. A reader of a file that only the first has outwaits a restart of 10 s.
- After the first router restarts while a second router is away, its first edit may show up to 5 s later than others.
- When one second router is retired, the others serve again within seconds. On a busy mesh that often took 20 s.

### Old disks

- A router whose disk was put back no longer lets a lone second router serve an outdated version. Others count on it again once it has heard each of its friends.
- A command that adds something returns once a friend's router has stored it. With a stopped router, no friend up or a costly line, it exits with 0 and says "only on this disk". So do commands whose change friends never bring back, such as `wick allow`. An idle router sends about 0.5 GB more a month for this, unless `monthly_gb` is below 20.
- An old disk gets back other sites' secret links even if your phrase never went to paper. Either of your two oldest friends prints the words for that with `wick friend unlock NAME`.
- An old disk gets back a friend whom you had removed and added again, and names a removed friend who may have had a tunnel meanwhile.
- After a snapshot, no command prints a revoked link as good, a used invitation makes no second friend, and a second router that is alone gives out no older files.
- Unlisting a site with no friend up never takes it back from a router that it has moved to.

### Folders and histories

- No earlier version is erased unless a member asks. After 30 days a second router seals it to the site's key. `wick history` opens sealed versions, with `--phrase` or `--keys` if the key is not on the disk.
- A restore succeeds only if a second router was in step at that time, or nothing changed while it was away. Otherwise it writes what that router had, says when it was last in step, and fails.
- A history belongs to its folder, on whatever port. `--folder ID` has `wick history restore` or `wick history erase` pick a folder that is no longer published, such as the one from before a move, or before a rekey under 0.6.0.
- An erasure reaches every copy of its folder. The first router repeats it to a second router that was off or put back, and a retired one still carries it out.
- A page that a rebuild has shortened is served even if no router has the longer version.
- `wick confirm` says when it lets a second router with a full disk erase. It also has every file read again, and so finds an edit that kept its size and times.
- A site that wget has archived keeps its scripts and styles.

### Reading and programs

- A `wick send` that is still waiting ends soon after its file is taken out of the outbox, and says why.
- Chromium saves PDFs, books and archives, which it used to block as insecure. On Linux, it no longer pauses for 2 s when your address changes, unless it started offline or is packaged as by Flatpak.
- A download from a folder outlasts its router's orderly reboot. A page on a kept connection comes as soon as its restarted router is back, and the page behind a form moves to a site's other router.
- An invitation for a second router no longer has the secret of the site's links. Those from 0.6 still work.
- A `GET` no longer reaches a program twice when one of the site's two routers stops or gives the request back.
- wick's own error message is never saved as a download, and a retry in Firefox keeps the part that has come. In `wick browse`, a script sees a network error in its place.
- The HTTP proxy and `wick browse` pass an address unchanged.
- No visitor reaches a program from loopback unless you insist, and no program asks your provider for a visitor's name.
- With `--tell-reader header`, no upload is refused for what it quotes.
- `wick browse` shows a program's pages under an alias, so that their scripts cannot tell the program your link.
- Every command reads a link from standard input if you give `-` in its place.

### The home page

- A button acts on just what the page showed, or refuses. An old tab no longer confirms another key, revokes a newer link or publishes another folder.
- Friends shows a newcomer who waits for your word. Each name in a held file has its own pen-name button, and pen names can be taken back.
- A site that is taken off says so, and can be put back with its links. A moved inbox can be repaired, and a link that may have been revoked elsewhere is marked.
- Feeds' titles and addresses are read as the feed declares them, and front pages in their own encodings.
- The Inbox tab counts new files, and a full inbox's form says so before the upload. The search box opens a link that is pasted among other words.
- Error pages name no command. Your name for a followed site may have commas and colons.
- A followed inbox no longer shows as changed at every look, and quotes in an uploaded file's name are no longer stored as `%22`.
- `wick friend confirm --words` refuses a router with other check words, and `wick allow --in FOLDER` acts for one site alone.

### Tunnels

- A recorded packet of a friend's no longer draws an answer long afterwards. The price is that a friend who dials from a new address, with a clock that has lost time, waits for as long as it has lost. That is only a minute if either of you is cut off from the mesh.
- The gateway is asked for one port number for both UDP and TCP. If that changes your number, give a new card to friends whom your router cannot reach.
- A router on a network with IPv6 alone reaches friends who have only IPv4, by NAT64.

### For contributors

- The README's test command is `go test -short ./...`. `.ci/run` still runs the long tests, runs its steps side by side, and reports every step that fails. Its step `short` is now `light`.
- The lab can share a router's uplink among its links, have routers ail or sleep at night, and make the workloads `busy`, `even` and `lottery`. Its reports name every setting that is not a default.
- The lab's `run` and `sim` take `--advised`, and `run --tolled` starts real routers with settled tolls. The audit's plan `crowds` uses depots, with the check `depot` in place of `shelved`.
- The lab's report gives the least time that its pages could have taken, how far the machines were apart at each stage of the start, and the kernel's and the disks' share of the time.
- The leak studies have the analysis `traffic-width`, for observers who also measure a leg's speed. The threat model has its figures.
- CI also plays the audit's plan `rough` on a mesh of which half runs the build of `audit/build-later`, and tries the Windows program under Wine (`.ci/run windows`).
- The manual has [a page for contributors](../docs/contributing.md), and the journal [an index of bugs by area](bug-index.md).
- Building wick needs Go 1.26.8.

## The full notes of 0.6.0

### What is fixed

- **Histories.** A restore no longer passes over a version after a kill, a restart, an undone change or a missing disk. Restoring a file behind a symbolic link takes down no other page. A mirror keeps a dropped file whose name a folder takes. A wrong date empties no bin, and a restore names the files that a clock may have misdated. An erasure outlasts another router's retirement, and no wrong clock hastens it. A rekey stops it though the first router is off. A cancelled one stays cancelled on an old disk. `history erase` reaches unpublished folders, and a second router that takes over can list and erase its own bin. A reused folder shows no other site's history. After a recovery, each port keeps its own history, and a restore is unsure of what only the lost router saw. `--cancel` reaches all of a site's folders.
- **Second routers** repair a damaged copy, have every path that the first router serves, and get deletions and unreported edits in time. A first router on an old disk no longer serves its old files after 20 s, or after a second router has been added or retired. A reader who has had a new version never gets the old one from a router that is still copying. A share that hangs leaves the rest of its folder up. A restore by restic sets no copy back for good. Readers get no 503 for a half-close, or for a file that is saved twice, and no deleted text when its name is used again.
- **Inboxes.** A delivery reaches its inbox once, after a move, a closing, an unlisting or a lower limit, and `wick status` counts those that wait. An old disk sends no cancelled file. A file that may have been collected before is named so, and a full second router leaves senders to another.
- **Keys and links.** A command that takes something back succeeds only once an old disk cannot undo it. A new site no longer comes from the phrase in somebody else's backup while yours is on paper. Recovery prints no revoked link, and keeps `--tell-reader`, `--stay-dark`, readers and inboxes. An old disk gets stricter settings and nicknames back. A friend who pauses for up to 20 s hides no rekey, and two rekeys never make the same links. A rekey beats every claim from before it, unless clocks are wrong, and a flood of rekeys must pay to delay it. `wick keys recover --links` brings secret nicknames back after an old disk. A command says so when its router is paused or its site is dark. On a router that has not caught up, or that the site has left, `link remove` reports no false success, and `claim --unlisted` takes no site back. A wrong date erases no invitation.
- **The web.** wick repeats no visitor's request for its own checks, and none at a second router under `--after-handshake`. Streams that only begin like HTTP pass unchanged. A cut answer ends in a reset. An edited style or picture shows with the next page. A rekey resets no request that a program has just read, and a port is not called closed while its router is out of reach. A reader's long sleep repeats no request.
- **Privacy.** No browser gets a secret link as an argument, a visit through `wick tun` never goes by another user's link, and an unconfirmed friend carries none of your traffic. A seizure reads no recorded link or request, readers cannot tell what others fetch, and a site cannot measure its distance from a reader.
- **Hangs.** A connection of over 1 GiB no longer stops a router's sites, nor a download by TCP other requests. A busy site no longer keeps some readers waiting for 50 s after a split or a burst, and an overloaded one says so within 30 s, also to newcomers behind open connections. Waiting readers are served as soon as a router is back. A revoked link's download ends at once, even on a full line. In a small mesh, a router on under 5 Mbit/s leaves relaying to others. Neither damaged day keys nor a full disk at an upgrade stop a router from starting.
- **News** survives a rekey, reads feeds in other encodings, says if one is damaged, and marks as read only what you were shown.

[The journal](bug-index.md) lists every bug, with what its fix cost.

## 0.5.0 - 2027-01-08

### What you gain

- **Pages arrive sooner.** A page takes one round trip, where it took two. Traffic leaves a failed line sooner, and an overloaded site keeps finishing pages.
- **A home line can serve a crowd.** A busy site leaves encrypted pieces of its repeated answers on *shelves* in other routers' memory, and so serves hundreds of pages a second.
- **Joining takes one message.** `wick invite` prints a line, and `wick join` makes the router and the friendship from it.
- **`wick browse` opens a home page,** with news from the sites that you follow, a search, and buttons for everyday jobs.
- **You can receive manuscripts** with `wick inbox`, and send them with `wick send`, even if the other side is offline.
- **Earlier versions come back.** `wick history` restores a site from its second router. After an old disk is put back, the two routers merge their files, and your friends give back what you had added.
- **There is less to learn.** A pen name can be allowed for good, the link that `publish` prints can be revoked, and your first site's keys go straight onto paper. `wick block` and `wick holder` are now `wick site` and `wick second-router`, and the old names still work.
- **Large folders and large meshes cost less.** An edit reaches a second router in about a second, and copies fetch only the changed parts of a file.
- **Less can be learned about you.** A seized router no longer shows which links were used on earlier days, and a revoked reader can no longer search for your router. A recording of your line resists a later quantum computer.
- `wick doctor LINK` says whether a site answers.
- Many bugs in copies, uploads and failover are fixed. [The journal](bug-index.md) lists them.

### Upgrading from 0.4.0

1. **Upgrade together with your friends, and with every router that serves one of your sites.** This release cannot talk to earlier ones, and `wick status` names those who have yet to upgrade. Your edits and revocations reach them only once they have. A second router serves alone only after it has met its upgraded first router.
2. If you may want to go back, first copy your router's directory, your mirrors and any second router's copy, because 0.4.0 cannot open them afterwards. After going back, repeat what you have revoked or taken down since.
3. Install the new program and restart the router at once, which `wick service install` does for the service. Your sites, links, copies and bins carry over. Published folders are read once more, and the list of the mesh's sites grows to about 20 MB for 25,000 sites.
4. Run `wick status`. If you come from 0.3 or earlier, it may name files that wait for `wick confirm` or `wick allow`. What you took back with 0.3.0 or earlier, other than links and claims, returns if you put back an older disk.

**If you read:** the address of a page now travels in a connection's first packet. Whoever records that, and seizes the site's router on the same day, can read it. `wick set first_requests after-handshake` prevents this, and makes pages as slow as before. A site can also tell that your connections within five minutes are one visit.

**If you publish:** anyone with a site's link can make it use shelves, and then tell which pages others have just fetched, though not who did. `wick set shelves keep` prevents that. Your router also holds up to 32 MiB for other sites, unless you set `none`.

**If you publish a program:**

- A relay can now deliver a `GET` from a first packet to each of a site's routers once, within 40 s. If your program must not have that, serve it with `--after-handshake`.
- The HTTP proxy and `wick browse` add no `Via` to requests. A server that told proxied visits by that field no longer can.
- All its visitors now come from 127.77.0.1, so check any ban or limit by address.
- If it runs on two routers and its `GET` requests change something, serve it with `--after-handshake`.
- `wick serve` refuses a program that also listens on the machine's other addresses, unless you add `--insist=addresses`. What is already published stays. HTTP/0.9 and `h2c` upgrades need `--insist`.
- A bare `--insist` lifts only the checks that refuse the program at that moment, or all if none does. Name any other with `--insist=CHECK`.
- With `--tell-reader header`, an upload must be chunked if it has a line like `GET /page HTTP/1.1`, or if the client waits for the whole answer before sending it.

**If you have scripts:**

- The setting `first_requests` is gone. A `config.toml` that has it still opens, and the line is ignored. Take out `wick set first_requests`, and `--early` for `wick-lab`. Replace `--all-guards` with `--wide-leg`.
- A download from a folder whose router has stopped now fails after about three and a half minutes, and not within 30 s, since it waits for a reboot.
- `link remove`, `unpublish`, `unserve`, `allow --undo` and replacing a folder now fail if the site has a second router and no friend has stored the news. The change is still made, and need not be repeated.
- Folders send text in gzip to clients that accept it, with its own `ETag`.
- In a folder of thousands of files, an edit that Linux cannot report, such as one through a memory mapping from before the router's start, waits for the next whole scan or for `wick status`. Large folders take up to half of `fs.inotify.max_user_watches`.
- A request whose router stops looks longer for another, so its error comes later: after about 8 s at a program, and up to 45 s at a folder.
- `wick nickname add` refuses a link with a path, a new reader cannot be called `main`, and an empty `config.toml` is refused.
- The control socket has lost `edits_from`, and `open` replaces `ask`. Programs built with 0.4.0's package `mesh` need no rebuilding.
- `wick page` has lost `--browser` and its traffic plots, whose counters are in the metrics. The lab has lost `--guard-pool` and `--entry-pool`, and `floors` in `leaks.json` is now `signposts`.

## 0.4.0 - 2027-01-08

This release only mends faults. Some of them lost files or could give a member away, so read [what to check](#what-to-check-after-031). Two fixes cost speed: a page on a new connection takes nearly twice as long, and pages take about 40% more bytes, which count towards a monthly cap. The faults that remain are in the README's [known issues](../README.md#known-issues), and each fault has an entry in [the journal](bug-index.md).

### What is fixed

Files:

- **A second router or a mirror keeps every file that a site drops or replaces for 30 days,** in `.wick-mirror/bin`. An unmounted disk, an old disk or a renamed file made it destroy its copy.
- A second router that is behind no longer serves old files beside one that is ahead. It recovers by itself from a full disk.
- **A second router that has missed a change no longer serves its old files when it is alone.** The mesh tells it, and readers wait. That holds over several retirements too. It also hears of `--no-list`, and pauses a copy that may be out of date when it takes the block over.
- A full or hung disk under a router's directory no longer gives readers old files. A second router keeps its files through a restore, a new first holder, a new publication of the folder, and changes to other ports.
- One site's hung share no longer keeps you from taking back another. While one disk under a folder is away, a second router keeps that disk's files and still drops what you take back elsewhere. A bad sector no longer makes `wick mirror` wait for ever.
- `wick mirror` could say "up to date" with files missing or damaged, also with `--verify`. It could write through a symbolic link or a DOS short name, or be set back by a new router.
- Hidden files were served under short names such as `GIT~1`. A disk fault gave readers 404, and now gives 503.
- A second router answered for a block's new address with the site of address 1. Two of them could set each other back after the first router had returned on an old disk.
- A first router on an old disk serves nothing if the mesh shows that its folder is old, until the later files are back or you run `wick confirm`.
- A first router that returns on a copy of its directory, or after its disk was full, still tells a second router that is off of later changes, and of folders that you take down.
- `wick mirror` into your own published folder brings back lost files, and leaves the pages that you have edited since. `status` and `doctor` no longer call a site reachable while its folder is held back as out of date.
- A download that was resumed with `If-Unmodified-Since` could join two versions. `wick mirror --delete` failed once when the site turned a folder into a file.
- `wick mirror` into a published folder brings its lost files back from a second router, which keeps them all until that has finished. It refuses to fill the folder from another port.
- Mirroring a part of a site into a whole copy made that copy forget which files are the site's. On a slow or faulty disk, `wick browse` could lose bookmarks.
- A crowd, a missing name, a stalled share or an odd Markdown text no longer takes a router's memory or time.

Keys and commands:

- **A command happens wholly or not at all.** `keys remove` could erase the keys and deny it, and a failed `rekey --new-links` made the next rekey end every link.
- **What you take back is gone at once,** also after Ctrl-C, on a full or hanging disk, and while the router catches up. The command says so if no friend has stored that yet.
- `backup` and `keys remove` replace no file that holds a block, port, link or nickname more. `init` keeps the settings that it finds.
- The recipe for a seizure could leave the seized router serving, make a link for a revoked reader, or list files. Paper and `restore` could bring back a revoked link, a dropped port or weaker hiding.
- A renewed copy of a directory and its original no longer take friends, blocks or ports from each other. What you ask for on an old disk stays, and no command there brings back a file that you had held back again.
- Of two rekeys that have not seen each other, the later wins if the clocks are right and half a minute lies between them. A claim no longer shows the day on which it was signed.
- A second router gives back the readers that an old disk has forgotten. A router that returns to a block, by a rekey or as a second router, pauses ports that may have been dropped meanwhile.
- New links after a seizure are not those of an earlier recovery, if the clocks are right. Revoking a reader also ends a further link that an old disk made for them.
- A rekey beats an unseen `claim --unlisted`. `publish` never gives two folders one link, and brings back no block that was given up.
- A router waits for a slow UPnP gateway to take its port back, when you set `public_addresses` or change `listen`.
- A closed or blocked log no longer kills or freezes the router. `doctor` names a file that keeps it from starting. Ctrl-C at the prompt for a passphrase leaves the terminal as it was.

Connections:

- **Uploads arrive whole, or break plainly.** With `--tell-reader header` one could lose 256 KiB from its middle and be confirmed. `wick connect`, the HTTP proxy and Unix sockets could cut one short unnoticed, curl or a Node.js server could drop one that the site had accepted early, and a POST could arrive twice.
- Through the HTTP proxy, a download from a Jetty server that died looked complete. A tar archive that began with a saved HTTP request was damaged on its way to a program.
- `wick connect` succeeds only if the site's program has read all of its input.
- A nickname for a block's numbered address led to another site. After a restart, a Go program could get another block's visitors.
- A SOCKS request for port 0 ended the router. A program's answer was lost if a reset followed it.
- A second holder takes over more downloads, also from one that is stopped in good order, and no longer resets a connection whose own holder is only slow. `wick holder remove` keeps the connections at the holders that stay, waits until they have the newer claim, and lets downloads from before it be resumed. Slow and paused downloads are no longer cut off.
- Revoked readers and retired holders who kept trying made other readers wait.
- A recording of a first packet could have a request served again. A closed port is reported sooner. On Linux, a UDP forward on all addresses answers from the one that was asked.

Privacy:

- **A page could read your addresses** in `wick browse --proxy`, test your nicknames, and start your mail program. Chromium's guest window told a site the link of the last, and a download in Firefox left its link on the disk.
- **One site could answer a request for another, and so learn its secret link,** through the HTTP proxy and `wick browse`. It could do so by a 205 answer in Firefox, by an interim answer in Python or Java, by a second length in wget, and by accepting HTTP/2 from `curl --http2`. The proxy now ends a client's connection with each answer.
- `ping` under `wick tun` told your provider the site. So did `git pull` after the manual's `git clone`. The recipe for ssh could tell a site your usual key and login name.
- A web server's private page was served under another host name, behind a password, by HTTP/2 or TLS, or for a minute after it appeared. The machine's ssh server, the router's own proxy and a forward to somebody else's site could be published.
- Authors and places were missed in archives, comments, files attached to a PDF, JPEG XL, several kinds of tag and half-written files. A page could save files unasked, and a crashed tab left its link on the disk.
- No path or query travels in a reader's first packet any more, where a later seizure could read it.
- Sites fill their answers up to one of a few sizes, so a friend who carries your reading can less often tell the site by them. A page can no longer make your router change its entry.
- Other users of a machine could see links among a command's arguments, and use those that `wick tun` remembers. A browser's reports on a site's content policy carried the link.
- `publish` gave out a second router's copy of another site, if that lay inside the folder.
- A visitor could pose as another reader in `Wick-Reader`. A site could learn your nickname for it.

Repair:

- Sites stayed down with `first_hop_friends`, past the monthly cap, and behind a link that loses most of its packets. Short uploads waited behind long downloads.
- With `first_hop_friends`, a site could be carried by other friends. Past the monthly cap, `status` and `doctor` now say which part of the mesh is left out.
- A router leaves guards that pass nothing on, so its claims get saved. A site on a slow line recovers when it returns to many waiting readers.
- After a crash, some home gateways gave the router another port than the one on its card. A router that stopped could remove another computer's port there.

### What to check after 0.3.1

| If you | Then |
| --- | --- |
| Rely on a mirror or a second router | Run `wick mirror --verify` once on each mirror, and look whether the second router's copy has all your files. |
| Have backed up two routers to one file | Restore it into a new `--dir`, and see that every block is there. |
| Have a second router | See that its copy lies in no folder that it publishes, and that `wick block list` there has no port that you have dropped. Keep it on, since [its absences can show](../docs/threat-model.md). |
| Have mirrored a part of a site into the folder of a whole copy | It may have files that the site has dropped, which `--delete` does not remove. |
| Have followed the recipe for a seizure, or run `rekey --new-links` on an old disk | Run `wick rekey --all --new-links` again. Look in `wick link list` for readers whom you had revoked, and see that no `--no-list` folder is listed. |
| Have restored a backup, or recovered a block from paper | Check the ports and legs in `wick block list`, and revoke again any link that had been revoked. |
| Have revoked a link on a router that a block had moved away from | Do it again on the router that has the block. |
| Have renewed a copied directory | Check both routers' friends and blocks. Upgrade both, and run `wick renew` once more in the copy, whose friends then need its new card. |
| Have run `wick init` in a directory that had lost its identity | Check your caps and `first_hop_friends` with `wick set`. |
| Have uploaded to a program with `--tell-reader header` or on a Unix socket, or through `wick connect` or the HTTP proxy | Compare what arrived with the originals. |
| Have a nickname for a numbered address, such as `7.LINK` | Remove and add again the forwards that you made with it, and run its mirrors again. What you sent that way went to address 1. |
| Have published from NTFS, FAT or a Windows share | Readers may have fetched `.git` or `.env`, so change any secrets in them. If a mirror lies on such a disk beside a `.git` of yours, check its `config` and hooks. |
| Have served Apache with `mod_status` on, or an ssh server that also answers outside the mesh | Visitors may have seen the machine's real name or its host key. |
| Have run `allow --undo`, or published a folder again, on an old disk | See that `wick allow --list` still holds back what it should. |
| Have cloned a repository through the proxy | Run `git config http.proxy socks5h://127.0.0.1:7466` in it. |
| Have saved downloads in Firefox under GNOME, Xfce or MATE | Their links are in `~/.local/share/gvfs-metadata`, which you can delete. |
| Have used `wick browse --proxy`, or the ssh recipe with a `Host *` block of your own | Sites may have learnt your addresses, or your usual key and login name. |
| Have read, in Firefox, an unlisted site that shows pictures from sites you do not trust, or fetched both through one connection to the HTTP proxy | Ask its owner for a new link. |

### Upgrading

0.4.0 and 0.3.1 work side by side, so you need not upgrade together with your friends. Upgrade both routers of a site that has two. Copy the router's directory first if you may want to go back, since 0.3.1 refuses the new `state.json`.

| If you | Then |
| --- | --- |
| Run the router as a service | Run `wick service install` again, so that it is restarted however it dies. |
| Withdraw a text that a second router has copied | It stays on that disk for 30 days. To erase it sooner, delete it from `.wick-mirror/bin` there. Leave that folder out when you pass a copy on. |
| Run `wick mirror` into a second router's copy | Choose another folder, since that is now refused. |
| Mirror a site that has moved to a new router and changed its files | Run `wick mirror` once with `--older`. |
| Take a block back from another router by a rekey or a restore | Its ports are paused: run `wick block resume NAME`. |
| Restore a block that had `--legs 0`, `--legs 1` or `--all-guards` | It is now hidden fully, unless you add `--resume`. The command prints how to go back. |
| Repeat a command that has `--unlisted` | Leave that out. It now needs a friend up and signs a newer claim each time, which shuts off holders that were set up by hand. |
| Have given up a block whose key is elsewhere | `rekey --all --new-links` needs that key, or `wick block forget` first. |
| Recover a public block with 0.3.1 after this release has rekeyed it | It comes back unlisted: run `wick claim NAME --public`. |
| Back up to the same file after `block forget` | Add `--force` once, or choose a new name. |
| Serve anything but HTTP, TLS or ssh on a Unix socket | Have it listen on 127.0.0.1, or add `--insist` if the protocol marks its own ends. `wick doctor` names the ports. Publish a web server's socket on a usual port, such as 80. |
| Serve a mail server, or an ssh server that also answers outside the mesh | Its visitors are turned away until you run `wick serve` again with `--insist`. |
| Serve a web server that speaks TLS | Its visitors are turned away. Serve its plain HTTP port instead, or run `wick serve` again with `--insist`, after which no private page is looked for. |
| Use `--tell-reader header` | The program gets a new connection for each request, and no upgrades but to `websocket` and `tcp`. |
| Upgrade to HTTP/2 or TLS through the HTTP proxy, or need interim answers other than `100 Continue` | Use `CONNECT` or SOCKS5. |
| Have a program that sends several requests on one connection to the HTTP proxy | It must heed `Connection: close`, and send the others again, or use `CONNECT` or SOCKS5. Give `curl --parallel` a `socks5h://` proxy, or it may fetch one file at a time. |
| Publish a program that answers an upload before it has read it | If it has `--tell-reader header`, upgrade its router before your readers do. If it is written in Go, call `EnableFullDuplex`, as a direct connection needs too. |
| Publish a web server that serves one connection at a time | Give it threads or an idle timeout. The HTTP proxy no longer tells it to close, so a reader who drops out can hold it for four minutes. |
| Call `wick connect` in a script that sends nothing | Add `</dev/null`, since it now waits for the end of its input too. It can confirm what a program has read only if the site runs this release. |
| Visit a site by ssh | Delete the `Host *.wick` block from `~/.ssh/config`, and follow [the recipe](../docs/recipes.md#the-visitors-key) again. |
| Use `wick tun` with dnsmasq | Put `nameserver fd77::53` first in `/etc/resolv.conf`, and add the reverse zone and your search domains to dnsmasq, as [the manual](../docs/tun.md#names) shows. |
| Publish archives or documents | Upgrade second routers and mirrors first, and then run `wick allow --list`. Files that wick cannot examine whole are now held back: 7z, RAR, xz and Zstandard files, archives that unpack to over 64 MiB, and encrypted or damaged documents. So are tars that record an account other than root. |
| Lose a first holder for good, after its second router has missed a change | Run `wick confirm NAME` on the second, to serve its copy as it is. |
| Run `rekey --new-links` | Recover and rekey that block only with this release from then on. Its backups have version 4, which 0.3.1 refuses, and 0.3.1 would recover other links from paper. |
| Run `wick holder remove`, or `--unlisted` at a site with two routers | Upgrade all holders first. Backups of that block then have version 4 too. |
| Put back a disk from before `wick renew` | Run `wick renew` on it before you start it. |
| Take a block over with 0.3.1 after this release has rekeyed it | Upgrade first, or that rekey loses to claims which its friends have not seen. |
| Reach an unlisted site through `wick tun` from a program of another user | Give that program a `wick forward` instead. |
| Give readers a numbered address at which nothing is published | Give them the plain link, since a second router no longer answers there. |
| Use `first_hop_friends` | Run `wick doctor`. Every block now has two legs, whatever `--legs` says, and none goes by an allowed friend who reaches most of the mesh only through you. |
| Read `status --json` on a router with a monthly cap | `reachable` is false, and `in_part` true, while the cap keeps a part of the mesh from a site. |
| Read `status --json` at a site with two routers | A folder that is held back has the trouble `out-of-date`. Its block is then not `reachable`, and `wick doctor` fails. |
| Empty a published folder on purpose, make it anew with fewer files, or go on from an old disk | Run `wick confirm` when `wick status` asks for it. Until then the second router keeps its files. |
| Have a setting twice in `config.toml`, in different letter case | Delete one line, or the router does not start. |

## 0.3.1 - 2027-01-06

### What you gain

- **Pages keep coming when routers are overworked.** Friends hold downloads back from a router that is short of processor time. Readers who wait for a site that is off no longer swamp its guard, and they all come back at once when it returns.
- **What you took back stays so on a router that returns with an old disk.** That covers invitations, folders, ports, agreements and friends.
- **A mirror never goes back to older files.** A second router copies every folder of its site, gets files that change all the time, and steps in within about 5 s.
- **Owners are a little harder to find.** An owner keeps to one friend through most failures, and a revoked reader gets the same answer whether your router is up or not.
- **Lighter routers.** They take less processor time, and a flood of tiny flows no longer takes hundreds of megabytes. Routes go round a line that stalls at once.
- Old office documents (`.doc`, `.xls`, `.ppt`), and comments that look like a bare name, are held back until you agree.

These faults are fixed:

- A burst of requests after an outage could be refused as overloaded on an idle mesh.
- Chromium broke off pages and pictures when your machine's address changed.
- A page could test which public site you had started the browser at.
- A guard could time how near an owner was, by a visit right after the owner's start.
- `wick keys remove` showed other words after it had been killed.
- `wick doctor` took one reader's pictures for a crowd.
- A fast download could pass the monthly cap by megabytes.
- A router that was stopped could still leave a far reader waiting for minutes. It now waits until its readers have heard, for up to 5 s.

### Upgrading

0.3.1 and 0.3.0 work side by side, so you need not upgrade together with your friends. Copy the router's directory first if you may want to go back, since 0.3.0 refuses the new `state.json`.

| If you | Then |
| --- | --- |
| Have a second router | Upgrade both. Until then the older one steps in slowly, and can serve old files. |
| Publish old office documents, or pages with a name in a comment | They are now held back, also if 0.3.0 served them. Run `wick allow --list`, and clean or allow them. |
| Log in to a public site in `wick browse`, or its scripts need cryptography | Start with `wick browse --secure LINK` if that now fails. Other pages can then test for that site. |
| Mirror a site that has lost its later files for good | Add `--older`, since `wick mirror` now refuses to go back. |
| Run `wick-lab run` | Give it a `wick` of this release. |

## 0.3.0 - 2027-01-06

### What you gain

- **Pages stay quick when links are full, late or failing.** Shorter transfers go first at every size, and a slow mesh is no longer taken for a dead one. Tunnels keep their speed on Wi-Fi and cable, ride out stalls of a few seconds, and work on lines as slow as 64 kbit/s.
- **A second router stays in step.** `wick holder invite` and `wick holder join` set one up, yours or a friend's. It follows the site's files and links, and neither router learns where the other is.
- **Verified copies.** `wick mirror` copies a published folder, resumes inside a file, and later fetches only what has changed.
- **Revoking holds at every router that serves the site,** and needs no key. `wick rekey --new-links` replaces every link after a seizure. Readers' links come back from your phrase.
- **Files that name an author or a place are held back** until you agree with `wick allow`.
- **A page's pictures load all at once** in `wick browse`. The browser keeps what you read in memory, and asks before it saves a download.
- **Being busy no longer gives a site's owner away,** and a site that is offline learns nothing more of its readers. `wick doctor` says when a site has more visitors than it can carry.
- **Lighter routers.** A router takes less processor time for each byte, and queues at most 32 MiB from its friends. Past its monthly cap an idle one uses about 0.3 GB a month, where it used 4.
- **Joining from more places.** Tunnels move to TCP where UDP is throttled, and more gateways give the router a port.
- The manual has [recipes](../docs/recipes.md) that are tested as written, and comes with the Debian package.

These faults are fixed:

- A typing mistake in `keys remove` threw away the words that you had just written down, and a router could show a phrase that owned none of its blocks.
- A router that had been off could ask a seized holder before a friend who dials by TCP had reached it.
- A restore on the same machine published again what you had taken down.
- A page could list your own sites, confirm your nicknames, and read the secret link of a page that embedded it.
- Upgrading before the rest of the mesh, or changing your address, could show where you are. A block that stays dark was served in an island.
- One member could fill the mesh with doors in a few hours, and a stranger could make an owner act.
- A 32-bit router did not serve files of 2 GiB or more. Large files had another tag at each holder, and a short pause of one holder could break a download.
- Firefox showed no pictures, logins failed under a secret link if their cookie named the host, and links to headings broke outside ASCII.
- A router that was stopped could leave its readers waiting for minutes.
- A large folder's list, or a small Markdown table, could take hundreds of megabytes.

### Upgrading

**0.3 cannot talk to 0.2 or 0.1, so upgrade together with your friends.** Your cards, friends, keys, links and backups stay valid. From 0.1, follow the steps for 0.2 as well.

1. Export anything that a web application keeps in `wick browse`. Its first start removes caches, extensions and what sites have stored. Bookmarks, cookies, passwords and settings stay.
2. Stop the router, and copy its directory if you may want to go back, since 0.2 refuses what 0.3 writes.
3. Replace the program and start the router. `wick doctor` names each friend who has not upgraded.
4. Run `wick status`, which names the files that you serve with an author or a place. They stay served until you change them.

| If you | Then |
| --- | --- |
| Followed the ssh recipe of 0.2 | Stop that server, since its visitors could read your real address. Use [the new recipe](../docs/recipes.md#git-and-sftp). |
| Wrote down a phrase on a router that was set up with `restore --no-keys` | That phrase does not own the restored blocks. Keep the first router's, and test it with `wick keys recover --check`. |
| Gave readers links of their own | Those are random, so keep a backup. Run `wick rekey NAME` once, so that your phrase brings back later links and revocations. That shuts off a second router, so invite it afterwards. |
| Have a second router from a backup | It keeps working, and hears of revocations once both have upgraded. To have it follow your files, invite it, and join with its folder. |
| Have a site with many visitors | It now uses one guard, where it used up to four, so it may carry less, and [large downloads can be slower](figures/releases.md). Add a second router, or accept [the price](figures/crowds.md) of `wick claim NAME --all-guards`. |
| Have a block with `--stay-dark` | It now also stays dark on the smaller side of a large split, for up to a month. |
| Sign your pages | Run `wick allow FOLDER --always`. Agreements are not in backups, so repeat that after a restore on a new router. |
| Want a folder with a front page to be mirrored | Run `wick publish FOLDER --list`. A newly published folder can be listed unless you add `--no-list`. |
| Restore after the router's directory was lost | Follow with `wick block resume NAME`, or add `--resume`. |
| Link to a heading with an underscore from another page | Write `#snake_case`, not `#snake-case`. |
| Load another site's frames or scripts into an unlisted site | Copy them to your own site. |
| Use `wick browse` | Leave the command running while you read. Only the site that it starts with counts as secure, and your own public site only with `--secure`. A nickname takes one click. |

For scripts and programs:

- A router that starts while a friend is off waits 6 s, not 3, before it reads or serves.
- In `status --json`, each revoked link adds one to `routes`.
- `wick-lab` has lost `--copies`. Its `--flood` now means five bursts by observers, and `--self-test` is the gap between an owner's polls. In `report.json`, `explanation.worst` takes the place of `slow.worst`.

## 0.2.0 - 2027-01-06

### What you gain

- **Secret links.** Only those who have a new site's link can find or read it. `wick link add` gives a reader a link that you can revoke.
- **Safer reading.** `wick browse` starts a browser that reaches only the mesh. Your friends are no longer told which site you read, though one who knows the sizes of its pages may guess. It is far harder for a site to find out who you are, and it never hears your nickname for it.
- **A steadier mesh.** The work after a failure no longer grows with the number of sites, and there is no longer a limit of 250,000 blocks. Being cut off no longer shows the mesh where a site is.
- **Joining from more places.** The router finds its public address, asks your gateway for a port, and uses TCP where UDP is blocked. `wick service install` runs it from every login.
- **Easier hosting.** You can publish a single file, Markdown reads as a page, and `publish` names files that hold an author or a place. A second router takes over when the first one's folder or program is gone. Each of a block's 256 addresses can have its own services.
- **Keys on paper.** `wick keys remove` needs no file, and recovery shows each site's link.
- **Plainer answers.** `status`, `doctor` and the status page give one account of what is wrong. Names may have spaces and any script, and links and cards may be pasted as mail wraps them. The manual is rewritten, and has a glossary.

These faults are fixed:

- A router that had been off could send its first requests to a seized router, and a rekey with no friend up could lose.
- A changed file could look unchanged, a download could join two versions, and slow downloads could be reset.
- A missing or unmounted `state.json` was read as empty, and `keys remove` could leave the only copy of the keys in memory.
- A later seizure could decrypt recorded requests that held cookies or passwords.

### Upgrading

**0.2 cannot talk to 0.1, so upgrade together with your friends.** Your cards, friends, keys, links and backups stay valid, and your blocks stay public.

1. Stop the router, and copy its directory if you may want to go back, since 0.1 refuses what 0.2 writes.
2. Replace the program and start the router. `wick doctor` names each friend who has not upgraded.
3. If you gave a browser the proxy, stop using that profile and run `wick browse`. The old way let pages learn your real address.
4. Run `wick publish FOLDER` again for each folder, to see what it now leaves out.

| If you | Then |
| --- | --- |
| Forwarded the router's UDP port by hand | Forward the same TCP port too. |
| Do not want your gateway asked for a port | Set `public_addresses`. Every friend now learns your public address, whatever your card says. |
| Opened the proxy to other machines | It stays on 127.0.0.1 until you run `wick set proxy_password PASSWORD`. `wick init` needs `--proxy-password` for it. |
| Use `https://` or HTTP/2 under a nickname | Use the link, because these would tell the site the nickname. |
| Publish files such as `*~`, `*.bak`, `*.old`, `*.orig`, `*.tmp` or `*.part` | Rename them, as they are no longer served. |
| Have `index.htm`, `default.htm` or `index.md` in a folder | Rename it if readers should still get the list. |
| Publish another folder under an old link | Add `--as NAME`. The same folder name is no longer enough. |
| Publish a web server with a page such as `/server-status`, a mail server, or the machine's own ssh server | [Close it](../docs/programs.md), or serve it again with `--insist`. Until then a web server's visitors are turned away. |
| Publish IRC, FTP, rsync, gopher, finger or telnet | Visitors now come from 127.0.0.1. Raise any limit per address, and remove any rule that trusts it. |
| Unlist a web server that puts its own address in its pages | Serve it with `--show-link`. |
| Restore on another machine, or from a backup of 0.1 | Follow with `wick block resume NAME`, or add `--resume`. |
| Edit `state.json` by hand | Remove any `null` or unknown field. To start without the file, also delete `state.json.expected`. |
| Took your keys off with 0.1 | It may have left copies in the disk's free space. Overwrite that, or move to new blocks. |

For scripts and programs:

- `claim` and `publish` need `--public` to give a 24-letter name and a usable mesh address.
- `rekey`, and `claim` of a block that was given up, sign nothing until a friend is up. Add `--wait 10m`.
- `unpublish` and `unserve` end open connections.
- In `status --json`, `routes` counts all known blocks, also those that were given up. `reachable` is false while all of a block's `services` are in trouble, and a missing folder is listed there.
- Through the HTTP proxy, a site gets no `Referer` from another site, and only its bare name in `Origin`.
- One GET may reach each of a block's routers, even when nothing fails, so keep GETs free of side effects.
- `wick-lab` plays every block, as unlisted ones unless you add `--public`. Drop `--all`, `--both-guards` and `--decoys` from `sim`. `departure` and a report's `withdrawal` count doors.
- Use 0.1.2 to score its observers' logs or judge its audit's records. The analysis `routing-origins` is now `routing-heralds`, `routing-hand-over` is gone, and the audit's `--old-wick` needs `--plan upgrade`.

## 0.1.2 - 2027-01-05

Upgrade by replacing the program, one router at a time. No stored format or message has changed.

Privacy:

- When a block's guard was also one of its heralds, it began to advertise first, and routing messages showed which router is the guard.
  Upgraded guards no longer do. A guard that was shown this way stays in use.
- A router on the way to a guard could provoke six reactions that skipped the padding, and so time how far off the owner is.

Under failure:

- If a program reset its connection before it had read the proxy's reply, the service saw an orderly end, so half an upload could look complete.
- A guard that drops sessions can no longer escape blame by answering late and closing the leg.
- New claims go ahead of routes and beacons, so a router that is short of processor time learns of them sooner after a heal.
- Dead routes die out sooner in a very slow mesh, and legs wait longer before they are reopened in a busy one.
- A broken download finds its own holder sooner, where a block has two.

The lab:

- `wick-lab report` gives the updates after each event, the cost of a withdrawal, a big owner's pages and the routers that were late with a claim.
- The audit checks that a router with no tunnel answers nobody. `audit/soak` samples a long run.

## 0.1.1 - 2027-01-05

Upgrade by replacing the program, one router at a time. No stored format has changed, and routers of 0.1.0 work beside
this one: they ignore the one new order on a leg.

Under overload and failure:

- A router's retries share a budget, and none is made without a route. In 0.1.0 they fed an overload until it collapsed the mesh.
- Slowness is no longer taken for malice. It does not make a router reopen legs, change guards or replace heralds.
- A tunnel does not cut its rate because its own router waits for a processor.
- A flood of connections no longer takes gigabytes at a holder. New ones wait their turn, and a holder that is short of memory
  resets those that make no progress.
- A second holder can finish an answer that the first began, if the request is safe to repeat and the bytes agree.
- Dead routes die out in a slow mesh, where they could circle for good.
- A flood of new blocks or doors no longer takes all the time of a router that has little.
- After a split heals, new claims spread first. A link that fails every few seconds stays a last resort.
- About a third as many fetches fail beside routers that swallow traffic.

Privacy and safety:

- A published folder told its machine's clock to a visitor who sent an unknown `Expect` header.
- Keys or a backup behind a symbolic link were written in place of the link, on the wrong disk. They now go where it points.
- A crash while keys were being removed, or while the network was being changed, could leave a half-finished directory.
- A full door sheds tethers fairly instead of refusing new owners. A guard can no longer push a standby out of a herald's list.
- A replayed hello no longer steers readers to a block's second holder.
- A site can make a reader's proxy hold 256 KiB of header, down from 10 MB.

The proxy:

- An answer that comes before the end of an upload is passed on at once.
- An upgrade keeps the client's first bytes, may offer several protocols, and passes a break on as a break.
- A field with a space before its colon is no longer dropped, which could corrupt a body. A status below 100 becomes 502.
- Every `X-Forwarded-*` field is removed, as documented. Only three were.
- A SOCKS5 client that offers only a password is accepted, whatever the password.

Commands:

- `wick doctor` tells a friend's closed port from a friend who has not added you, except on Windows.
- `wick set network`, `wick status` and `wick doctor` say that a new network needs a restart.
- `wick tun` refuses a name that the kernel would change, and explains a missing driver.
- `wick-lab hostile --real` plays every misdeed against real processes, and `wick-lab generate --split` makes a split at any size.

## 0.1.0 - 2027-01-05

The first release. The wire protocol and every stored format are at version 1.

- Routing: encrypted tunnels between friends, key-derived address blocks, and loop-free routes that heralds originate in place of the owner.
- Reading: a SOCKS5 and HTTP proxy, TCP and UDP port forwards, nicknames, and a network interface on Linux.
- Hosting: folders, and any TCP or UDP port.
- Keys: encrypted backups, a recovery phrase, offline block keys and rekeying.
- Seeing: `wick status`, `wick doctor`, `wick ping`, a status page and Prometheus metrics.
- Package `mesh`, for Go programs.
- `wick-lab`, which emulates and simulates whole meshes.
