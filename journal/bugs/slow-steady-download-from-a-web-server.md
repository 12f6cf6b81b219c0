# slow-steady-download-from-a-web-server

State: fixed. Rank 2. Harm: availability.

A steady download at 20 to 64 kB/s was cut off by a web server with its usual time limit of a minute.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** Apache hung up on 7 of 9 readers, who found out when their buffered megabytes ran out.

**Cause.** The server could write nothing for a minute. The reader's window shrank faster than the program read. The reader's local socket took megabytes and then nothing for long. And the server's own send buffer, which must be a third empty before it may write, grew to between 2.5 and 3.8 MB.

**Fix.** A window that has to shrink still gives back seven eighths of what is read. Local sockets take only 128 KiB beyond what their program has room for. The holder's socket to a program on its own machine has segments of 15,000 bytes, with which that buffer stayed at 1.5 to 1.6 MB.

**Tried and failed.** Giving back half of what is read left 3 of 9 cut off, all at 20 kB/s. Seven eighths without the new segment size left 1 of 9. In a trial with plain sockets and BBR, segments of 1,200, 3,000, 4,096, 7,000, 15,000 and 31,000 bytes gave send buffers of 2.5, 1.9, 2.7, 1.6, 1.5 and 1.6 to 1.8 MB.

**Elsewhere.** Uploads share the window's rule. The setting for local sockets exists on Linux and macOS, and that for segments on Linux. nginx was not run again.

**Cost.** The buffers of slow readers drain more slowly.

**Test.** `session.TestTheWriterOfASlowDownloadNeverStandsStillForLong` fails without the window's rule. The two socket settings are shown only by the finder's script, which passed once with its trigger and once without.
