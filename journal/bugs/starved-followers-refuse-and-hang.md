# starved-followers-refuse-and-hang

State: not shown. Rank 2. Harm: availability.

On routers that were very short of processor time, a site with second routers refused a few files, and one request hung for 45 s.

**Found by.** The audit, while two or three of its plans shared four cores with other work. The routers waited about eight times as long as they ran. The plan `followers` failed twice, once with five 503s and that hang, and once with two 503s. The short plan failed one of three runs with a reset.

**Cause.** Not traced. The times of the two 503s fit the 25 s after which a relay between holders gives up.

**Tried and failed.** The plan was played five times, with routers that waited three to five times as long as they ran. The run at f66920cf had one 503 after 7.5 s, which was not traced. The four with the longer wait for silent friends had no 503 and no hang.

**Test.** None shows it. CI plays both plans with cores to spare.
