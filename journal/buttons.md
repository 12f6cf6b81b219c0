# A button acts on what was on screen, or refuses

## The problem

The home page's buttons run commands, and commands go by names. A page stays open for hours, and meanwhile a name can come to mean something else.
In a trial, a button [confirmed a key whose words had never been shown](bugs/page-confirms-unseen-words.md). A search of the other buttons found
[seven more of the kind](bugs/old-page-acts-on-what-came-later.md). Only Release had a guard, and that [had three holes](bugs/release-reaches-further-than-shown.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse a form once the state has changed at all | The router changes it by itself, and a second tab would spoil the first. A refused revocation is a harm too |
| A flag on each command, such as `--key` | Most commands would get a flag that no person types |
| Check on the page, then run the command | Commands wait for the mesh for seconds before they write, and the change can come then |
| **A digest of the button's subject, compared under the command's lock** | One check for all buttons. A change to anything else refuses nothing |

A *subject* is a function from the state and the form to what the names mean: a friend's key, a site's address and folders, a reader's links, or a
folder's real path and listing. The same function runs when the form is drawn and when it comes back. A form with no digest is refused.

Two commands did get flags. What a file names is not in the state, so `allow --shown` compares it while it hashes the file. And a person at a terminal
compares words just as one at the page does, so `friend confirm` has `--words`.

## What remains

Publishing and opening an inbox write by another path, which at first [did not compare their subjects under its lock](bugs/button-races.md).
A folder is known by the names at its top, since a site publishes whatever is put there later anyway.

## A wrong guess

We took `Cache-Control: no-store` to mean that the Back button asks again. In Chromium it does not: [back-shows-revoked-link](bugs/back-shows-revoked-link.md).
