# Safe defaults

Release 0.5.0 gave up secrecy for speed or availability in three places. Each is now a switch that is off.
