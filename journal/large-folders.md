# Large folders

## The problem

With 100,000 files and one follower, the first holder used 21% of a core at rest, a first copy took 124 s, and the first edit after a restart 40 s.
Editions already travelled and were stored as differences. But scans, memory and copies still cost by the folder's size.
