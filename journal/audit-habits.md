# What programs and disks do to a router

The audit found no wrong byte in 0.3.1, and independent tests then found dozens of bugs. Its clients made one request on each connection, its services read before they answered,
its commands ran to their end, and its folders' disks never failed. Two plans now stage those things.

| Plan | Fault | Check | Breaches with 0.3.1 | Now |
| --- | --- | --- | --- | --- |
| `clients` | A service accepts an upload, and reads it afterwards | **early** (new) | 6 of 24, all by the HTTP proxy | 0 |
| `clients` | A service refuses an upload, and closes | **answered** | 24 | 0 |
| `clients` | A holder is lost in a connection's second answer | **takeover** | 9 of 22 | 0 |
| `clients` | `link remove` is killed after its write | **revoked** | 12 of 12 | 0 |
| `disks` | A first holder starts without its disk | **version** | 213 | 0 |
| `disks` | A follower starts without its disk | **mounted** (new) | 1 of 2 | 0 |
| `disks` | A follower's disk is full, and a reader keeps its connections | **in-step** | 2 at that folder | 0 |

## What the new cases changed in the checks

- **takeover** let a reader be reset 8 s after the other holder's answer, even if the bytes were the same. That hid every kept-alive download that 0.3.1 broke when its holder was killed. It now applies only while releases are mixed.
- **revoked** gives a router 2 s to notice a killed command, since it looks each second. A command that ends by itself has no such time.
- **in-step** counts a follower's 20 s from when the first holder has its disk again, if that went before they were over. The first run of `disks` had 7 breaches of one version that no holder could offer.
- A download that was still moving 45 s after the plan's end was ended by the client, and counted as broken. The client now waits while bytes come within 30 s, and the download must end whole.

## Tried and failed

A killed command showed nothing while members claimed a block each second, since any later command made 0.3.1 read its state. The plan claims one in ten seconds.
A full disk is staged elsewhere by a limit on the size of files, which needs no root. That cannot unmount a disk or leave small files room, so `disks` mounts file systems in memory.

Uploads through `--tell-reader header`, and Unix sockets, are not staged. Go tests cover them.

## Runs

They are in [the audit's results](../docs/audit.md#results).
