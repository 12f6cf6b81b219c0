# followers-delay-a-closed-port

State: fixed. Rank 3. Harm: availability.

At a site with followers, a port on which nothing answers fails after up to twelve round trips, where the manual says three.

**Found by.** An independent test of the core, by a model.

**How it showed.** With seven followers and links with no delay, the proxy's 502 came after 27 to 39 s.

**Cause.** Only the first holder says that a port is closed, and the reader wanted to hear it four times. So it went round all the holders four times, with ever longer pauses.

**Mended in part.** From the first refusal on, the reader asks three picks at a time with no pause, and nine replies that send it on confirm the refusal. The same case then took 1.6 to 3.2 s, and the finder's script passes.

**Tried and failed.** Finding the first holder still takes up to eight hellos in turn. Asking all picks at the first Elsewhere was not built, since a busy holder says the same, and would get eight times the hellos.

**Fix.** A busy holder says Elsewhere only to a first attempt. So at the second Elsewhere the reader asks ten picks at once, and one refusal among them stands. It does so only while its link has few streams: without that condition, 1,000 streams had 343 hellos on their way where their window allows 64.

**Test.** `session.TestAClosedPortBehindFollowersIsKnownWithinThreeRoundTrips`. `session.TestTheLastOfEightHoldersIsFoundBehindARefusal` and `session.TestAHolderThatSaysBusyAtOnceIsSentNoMoreForThat` guard it.
