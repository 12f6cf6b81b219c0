# built-site-hands-out-the-main-link

State: fixed. Rank 1. Harm: exposure.

A site that was built with its own link as its base address gave that link to every reader in its feed, so a revoked reader read on.

**Found by.** An independent trial of the manual as a new member, by a model, on seven real routers.

**Cause.** Hugo asks for a base address, and the editor entered the main link. Files were searched for authors and places, and never for links.

**Fix.** The search of each file also notes which sites it has a secret link to, in either form and any letter case, also inside archives and PDF objects. A site serves no file that has a link to itself.
No agreement covers that, not even `wick allow --always`, which was given for other people's names. `publish`, `status`, `doctor` and the home page name the files and the remedy. [The decision](../own-links.md) has the options.

**Looked for elsewhere.** A program's answers are its own, and wick changes no body. A program is never told the link unless it has `--show-link`.

**Cost.** A site that was built so loses those files until it is built for `/`. A text is now read to 64 MiB, where names were sought in its first megabyte. Every folder is searched once more after the upgrade.

**Tried and failed.** An independent test of the first form, by a model, got the link from a folder that `wget` had named after it, and from a second site of the same folder. Names are now searched too, and each site looks for the links of all that publish its folder.
A link that is spelt in base 64 is not found. One that is split by markup, or [in the words of a PDF](own-link-is-shown-in-a-pdf.md), was not either at first.

**Test.** `folder.TestNoFileGivesOutItsOwnSitesLink` and `metadata.FuzzALinkIsFoundWhereverItLies`.
