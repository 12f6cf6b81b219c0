# visitor-changes-address-and-is-logged-out

State: fixed. Rank 2. Harm: availability.

A program that ties a login to its visitor's address logged every reader out at the next page.

**Found by.** Trying public reports about other proxies on real routers, by a model.

**How it showed.** The login lasted for 0 of 20 pages. Real Flask-Login showed it too.

**Cause.** The holder drew an address in 127.77.0.0/16 for each connection, so that ports would not run out.

**Fix.** Every visitor comes from 127.77.0.1, at every service and router, so a restart or another holder changes nothing. The next addresses are used only while that one has no port free.

**Cost.** A ban or a limit for each address now hits all visitors together. Before, it hit nobody.

**Test.** `program.TestVisitorsKeepOneAddressUntilItsPortsRunOut`. The finder's script passed once.
