# A writer who never sees a terminal

A model that tried 0.6.0 as a new writer needed seven commands, and an open terminal for all her reading. A double click on Windows printed
"This is a command line tool". The page's results were a terminal's: publishing gave eleven lines that named five commands.
Now a test in Chromium and Firefox joins, adds a friend, publishes a Word file, sets up second routers in both directions, puts the keys on
paper and sends a manuscript, with one command, `wick open`. It fails if a page that it checks names a command, a flag, a port or a claim.

## Before there is a router

| Option | Verdict |
| --- | --- |
| Make a router at the first start, and join from the usual page | No. It would ask the gateway for a port before she has agreed to anything, and might be on the wrong network |
| Join in her everyday browser, and then start wick's | No. The invitation has her friend's address, and would stay in that browser's history |
| Serve a page with one form from wick's browser, which becomes the home page | Chosen |

The browser is told of the proxy's address when it starts, which is before the router exists. On a shared machine another user's router may
have the usual one, and would get her links. So `wick open` holds the address until her router takes it, and chooses another if it is taken.

Joining installs the service, as `wick join` does. A later `wick open` starts a service only if one is installed. Otherwise it runs the router
itself, so a double click never leaves something running that the member had chosen not to run.

A file manager on Linux gives no sure sign of a double click. wick takes for one a start with no arguments, a display, no terminal, and no pipe for its output.

## The words

| Option | Verdict |
| --- | --- |
| Show only the page's own text for each button | No. A warning that a command gives, or gets later, would be lost without a sound |
| Give every message of the commands and the doctor a second wording | The right end, but the doctor alone has 50 lines that name a command |
| Reword the everyday messages by a table, and cut any other sentence at its first technical clause | Chosen |

A new message is thus shown, and only its advice to type something is cut. The price is that a sentence which begins with a command is lost
whole, and that a rare remedy becomes "This page has no button for that". A doubt's buttons appear wherever the doctor advises `wick confirm` for
one of the member's sites or folders, so the two cannot disagree about when her word is needed.

## Buttons that wait

Sending to an inbox that is off takes 60 s, and joining up to 45 s. A shorter limit would cut off a large upload. So these buttons answer after
3 s with a page that reloads itself, and the result is shown on whichever page she opens next.

## Titles

A Markdown text's title is its first heading. Lists and feeds need it too, so that search finds an essay by its title. It is read only from
bytes that have the published hash, so a file that is held back gives none. One list reads at most 500 texts or 16 MB, and remembers them by
hash, so a large archive gets its titles over several looks. A site's top list is headed "Contents", since the folder's own name may be the member's.

## Rough edges that are left

- A folder with no front page is still called "The site dy7mih…" until she names it, and [no command renames a friend](a-new-members-trial.md#left-as-it-is).
- A revoked reader waits 35 to 45 s for an error, which is the price of not answering a bad link.
