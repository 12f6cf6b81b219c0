# alias-needs-cookies

State: fixed. Rank 3. Harm: availability.

A reader who blocks cookies could open no unlisted program, and "Open this site" led back to itself.

**Found by.** An independent test of clients, by a model. It showed in 3 of 3 runs in Chromium, and not with cookies.

**Cause.** The gate traded the ticket for a cookie, and redirected to an address without the ticket.

**Fix.** That redirect also admits the next request for a page at that very address, once and within 2 s. The page's own requests then have the mark or a referrer.

**Tried and failed.** Serving the page with the ticket in its address was not built. Its scripts would read the ticket, which is the same in a private window.

**Cost.** Without cookies, a redirect by the program's first page takes a click, and a Chromium without the extension gets no parts of the page. A page that has a program's link can now show it in a frame, as it can a folder. If a window is stopped between the two requests, another can use its place for 2 s.

**Test.** `browser.TestATicketAdmitsOneRequestOfAWindowWithoutCookies` and `browser.TestAnArrivalThatIsLeftOverEnds`.
