# A manual by the member's jobs

## The problem

Each fixed bug had added a sentence to the manual. The page on keys had 5,040 words, and a table of 25 cases stood in the middle of setting up a second router.
The README had 2,992 words, most of them a list of bugs. Members met "block", "holder" and "follower", which the commands no longer print.
The package shipped the manual without the journal or the code, so 129 of its links were dead.

## What was chosen

The members' pages were written anew, one for each job, in about 9,400 words. A page says what a member must know before acting. What a message says at the moment when it matters
was left out, and is kept in [a list of edge cases](edge-cases.md). Tests hold the README under 800 words and the manual under 28,000, and run the recipes as they are written.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where do a bug's short line and its cause live? | In the page of known issues. The generator drops closed bugs, appends new ones, and renews the link to each test | In each entry: that is one more field to keep, and a list reads better when it is edited as a whole. The price is that a line can drift from its entry, so the lines have almost no figures |
| How does the package avoid dead links? | A link that leaves the manual becomes the name of its file | Shipping the journal: it has 3 MB, and links to tests would still be dead |
| How are commands documented? | One table of names, and the program's own help | A row for each command repeated the help |

## What following it showed

The commands were run on three routers on loopback, those that ask questions at a pseudo-terminal. That corrected three statements. `claim --unlisted`, and a rekey on a second router, did not ask for the phrase.
The default answer about listing files also turns off the feed and mirrors. A history begins only when the second router joins.
