# seizure-reads-link-and-path

State: fixed. Rank 2. Harm: exposure.

Whoever recorded a reader's first packet, and seized the site's router on the same day, could read which link was used and the address of the visit's first page. Its memory also opened the first request of each connection of the last ten minutes.

**Found by.** The project's own notes on an earlier release.

**Cause.** A hello is made from public data, and its holder must open it, so that a revoked reader gets no answer and a page takes one round trip. Whoever has the holder's state can do the same, until some key is erased.
That key must be on disk, or restarts would show.

**Tried and failed.** 0.4.0 made [every request wait](../requests-wait.md), which hid the address and not the link, and made pages 1.8 times slower. Hourly keys would cost every router 19 to 192 MB a day, and show which sites are up.

**Fix.** A hello now has neither the link's pass nor a request. The holder completes the handshake and asks for the pass, which comes with the request under keys that no seizure gives. Only then does it say anything of its ports.
The [inner gate](../inner-gates.md) keeps revoked links from hearing that question, and now stops paused ones too. A reader who set `first_requests` to `early` had the old way, under [day keys](../one-round-trip.md), until [the common pass](../common-pass.md) replaced it. Release 0.5.0 wrote that value into every `config.toml`, so version 2 of that file replaces it.

**Cost.** A page takes two round trips. At an unlisted site, a request that is not safe to repeat takes three, and a ping two. [Safe defaults](../safe-defaults.md) has the figures. At first [a withdrawn invitation](withdrawn-invitation-sees-the-site-up.md) could hear the question.

**Test.** `session.TestAHolderThatIsSeizedOnTheSameDayOpensNoHello` failed before. The rest of `pass_test.go` has revocations and bad passes between the two trips, and `node.TestRandomFaults` now plays unlisted sites with the default.
