# tun-visits-by-another-link

State: fixed. Rank 1. Harm: wrong answer.

Through `wick tun`, a program visited a site by whichever of its links anybody on the machine had last looked up. So the site took one reader for another, and a revoked link shut a good one out.

**Found by.** An independent test of clients, by a model. With plain `curl`s side by side, 14 and 26 of one reader's 150 visits came under another's name.

**Cause.** All of a site's links had one address, which stood for the last of them.

**Fix.** Each secret link has an address of its own, as each nickname had. The site's own address never stands for a secret link.

**Cost.** A program can no longer reach an unlisted site by its bare name or its IP address after another has looked a link up. It needs the link or a nickname.

**Test.** `tun.TestAnAddressKeepsItsLinkWhateverElseIsLookedUp`.
