# Where the time goes

## The question for many machines

What do pages wait for among 9,000 real routers under churn, with [slot keys](slot-keys.md), without them, and when a router's links share its uplink?
One machine holds 600 routers, whose paths are shorter and whose busiest owner has a fifteenth of the readers. The simulator has the size, but computing and disks take no time there, and slot keys add both.
