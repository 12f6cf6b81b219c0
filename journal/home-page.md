# A home page in place of the status page

## The problem

Tried as a new member would, `wick browse` opened a blank tab, and words in its address bar gave "400 Bad Request". There was no way to find a site.
Following one took a feed reader with three settings, and folders had no feed. The [status page](status-page.md) had no controls.
Options that have no figures below were weighed, not built.

## Who may use it

The page shares a browser with hostile pages, and its port with the machine's other users.

| Option | Verdict |
| --- | --- |
| A fixed address, and a check of the socket's owner | Only on Linux, and every page in the browser has that owner |
| A fixed address and a cookie | The browser lends a cookie to other pages' requests by rules that change, and without referrers a form's origin is `null` |
| A secret host name | It travels in `Origin`, and every path under it is one origin |
| **A secret path, new at each start** | A request that another page causes has no authority at all. Bookmarks do not last, so the Home button is set |

The browser starts at a private file that leads there, since all users can read its arguments. Writers share pictures of their screens, so forms have a second secret.
A browser that only takes a picture of one page is given the address itself, so on Linux the socket's owner is checked as well.

The test in real browsers failed when we took out the forms' secret, the resource policy, the private start file or the check of links. It passed with a referrer policy of `unsafe-url`, since the browsers' own settings send none.

## Buttons

A button runs its command in the same process, with `--` before the arguments. Moving the commands' bodies to `member/act` would not have done:
they wait for the router and survey folders, which that package may not import. The price is that notes on the page name commands.

## News

The page has no script. It is sent in pieces, each site as it answers, so a site that is off holds up no other, and closing the page ends all requests.
At first the sites with nothing new came last, so one that was off hid them all. They are now sent at once, and the style sheet moves them down.

| A folder's feed | Verdict |
| --- | --- |
| The latest files, by their times or by when they were stamped | Shows the order of writing, also from before the site was published |
| None: the reader compares lists | Feed readers cannot, and each hash costs 32 bytes that do not compress |
| **All files by name, with dates made from their contents** | Two folders with the same files have the same feed. The reader works out what is new |

The reader sends no entity tag, with which a public site could recognise it from day to day. So it fetches whole feeds.
That of 20,000 files with random names was 484 kB packed, and their list 880 kB. On loopback the page showed the one new file after 2.05, 1.96 and 2.04 s, and a search then took 0.1 s.

## The address bar

Chromium takes its search engine from a preference. For Firefox we wrote a policy for one profile (`toolkit.policies.perUserDir`), and then found in its source
that release 153 reads that only under automation. Its other policies change every profile on the machine, and it guards its search settings against other programs on purpose.

| Further means | Verdict |
| --- | --- |
| A search extension | By Firefox's source, ordinary releases need it signed, its address must be https or loopback, and it still asks. Not built |
| Writing `search.json.mozlz4` | Firefox says that only it may do so. Not done |
| The preferences for fixing up addresses | They only add to a host name, and do nothing for two words |
| The gate turns an unknown one-word host into a search | Any page could then have all followed sites asked, and off Linux any user could learn the page's address |
| **OpenSearch** | The member adds it and makes it the default, once. The search page says how |

For that choice to last, the profile keeps that file and always has the same folder name, and the search has a lasting secret address that leads to the page's present one.
With a mouse and keyboard in release 153, one word and two were searched after a restart, and a bare host name still opened. Firefox offers nothing on the first page after it starts.

## What went

The traffic plots, which sampled the router every two seconds. The metrics have the same counters.
