# second-port-leaves-forms-unnamed

State: open. Rank 3. Harm: availability.

In Chromium, a site may refuse its own forms once you have opened pages at two of its ports or subdomains, until you restart the browser.

**Found by.** An independent test of clients, by a model, in one run.

**Cause.** With referrers off, Chromium says `Origin: null` for every form. A cookie or the extension's mark proves the site, and not which of its ports has sent the form.

**Tried and failed.** [What can be no page, and what the browser takes for another site](short-link-loses-its-forms.md), no longer count. Naming the rest would let a page at one port post to a program at another in its reader's name.

**Test.** `browser.TestAFormIsNamedAfterAPageAtAnotherPort`, which is expected to fail.
