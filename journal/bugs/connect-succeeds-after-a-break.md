# connect-succeeds-after-a-break

State: fixed. Rank 2. Harm: lost data.

`wick connect` exited 0 for an upload that broke, if the site had ended its own direction before.

**Found by.** An independent test of clients and connectors, by a model, while the other bugs of connections were being fixed.

**How it showed.** A slow receiver had stored 300 kB of 4 MB when its router was restarted. The command succeeded, even if its input ended 5 s later.

**Cause.** A break shows only in a direction that is still open. And a stream counted as complete once the holder's router had its bytes, of which it keeps up to 8 MiB for a slow program.

**Fix.** The holder acknowledges the reader's end only once the program has read up to it. `wick connect` asks the control socket for a *receipt*, which the router sends when the stream has finished with all of its bytes taken, and fails without one.

**Tried and failed.** Checking the error of `CloseWrite` alone would have missed a break after the input's end. Waiting for the holder's count of bytes read would have failed every such upload to a holder of 0.3.1, which forgets the stream first.

**Elsewhere.** Other ways in are TCP connections, which cannot report a break behind both ends. The first receipt [missed a program that hangs up](connect-succeeds-when-site-hangs-up.md). With a holder of 0.3.1 it says only that the router has the bytes.

**Cost.** The command waits for the site to read. Such a stream stays open at both routers until then. The control socket gains one optional field.

**Test.** `session.TestAnUploadIsDeliveredOnlyOnceItsProgramHasTakenIt` and `daemon.TestAReceiptSaysWhetherASilentSiteTookTheUpload`, which both fail if the end is acknowledged at once, and `TestConnectFailsWithoutAReceipt` in `cmd/wick`. The finder's script passed in two runs with its trigger, and in one without.
