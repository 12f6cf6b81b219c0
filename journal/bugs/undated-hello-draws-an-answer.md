# undated-hello-draws-an-answer

State: open. Rank 3. Harm: exposure.

A friend's packet that your router has missed gets one answer if somebody passes it on within 30 s, or sends it from that friend's address. So does an older one, if you two have never had a tunnel or a clock has been reset. A recording of over a minute is answered if your friend was cut off from the mesh then, or you are now.

**Found by.** A model. It is what is left of [a fixed bug](replayed-hello-draws-an-answer.md).

**Cause.** A hello that is passed on at once is just what a friend who has moved would send. Before the first tunnel, a router does not know how the friend's dates relate to its own clock. The same holds once a clock has gone back behind
its last run or leapt by a year, for a hello that is over a year old, and for those of 0.6.0 or earlier. A friend's clock that has gained time makes its hellos seem newer by as much.
A router that is cut off [must get through whatever its clock says](clock-locks-out-a-moved-friend.md), and all that it can send meanwhile can be recorded.

**Fix.** None is possible, unless friends who have moved or whose clocks were reset are locked out: the router has the same inputs in both cases.

**Once called a limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md).

**Open again.** A later review of the limits, by a model, found a design that has not been tried. A router could answer only at an address that the friend has had or has named. That would shut out a laptop behind a strange gateway, so its price must be measured. A cheap part is to answer no hello of 0.6.0 at a strange address.

**Test.** `tunnel.TestAHelloThatIsPassedOnAtOnceDrawsNoAnswer` and `tunnel.TestALongRecordingOfAFriendWhoWasCutOffDrawsNoAnswer`, which are expected to fail.
