# Windows

## Problem

Most writers have Windows, and wick had never run there. A trial of 0.6.0 under Wine found advice in single quotes, which `cmd` keeps, paths with doubled
backslashes, and a mirror that could never be complete if a name had a `?`. Nothing started the router at login.

## Starting at login

| Option | Verdict |
| --- | --- |
| A service, or a scheduled task at logon | No. They need an administrator |
| A script in the Startup folder | No. `cmd` reads it in an old code page, and the router's window stays open until somebody closes it |
| A value in the user's Run key, which runs `wick service install` | Chosen. That starts the router with a hidden console, and ends |

Windows cannot signal another console, so `wick run` waits for a named event, which `service install` and `service remove` set. Nothing restarts a router that fails.

## Names

A mirror gives the nine forbidden signs their wide forms, as rclone does, so a name stays readable and depends on no other name. The inbox's `_` would
make one name of `a?` and `a*`. The list is renamed once, where it is read, so no other part of a mirror knows. A second router serves its copy as the site, and so renames nothing.

## Edge

Edge is on every Windows machine, and takes Chromium's flags. But it cannot be run here. Its SmartScreen sends addresses to Microsoft, and
[a report](https://github.com/microsoft/edge-selenium-tools/issues/44) says that Chromium's preference does not turn that off. The rules that keep Chromium to the mesh may well
stop those requests. Until somebody has watched the network while Edge opens a secret link, it is used only with `--browser edge`.

## Scans

Two faults were found by reading. A scan opened each file for reading, without leave to delete it, so an editor's save by renaming could fail at that moment.
It now asks only for attributes. And Go calls a file in a cloud's folder irregular, so it went unpublished. Wine has no such files, so only the rule is tested.

## Files in use

The fifth run under Wine failed: the router did not start at login, since a command was reading the control socket's file as the router removed it.
That read was the stand-in's, but the kind is real. Windows refuses to replace a file that is open, so any command could have failed to write `state.json`
while the router read it. The router's own files are now replaced, removed and opened with up to 2 s of patience.

## What Wine lacks

`.ci/windows` makes up for four gaps of Wine 8. None of it is in a release.

| Gap | Stand-in |
| --- | --- |
| `ProcessPrng`, from which Go takes random numbers | A library of one line, which forwards to an older function |
| The option `SIO_UDP_NETRESET` | An overlay of Go's `net` |
| Deleting a file that may be open | An overlay that takes Go's way for older Windows |
| Unix sockets | An overlay in which the control socket is TCP on loopback |

So the real control socket has never run on Windows, and neither has a browser.

With the patience for files in use, the step passed ten times of ten, two at a time on two busy cores, in 23 to 34 s. Building its programs took up to a minute there.
