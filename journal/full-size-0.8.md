# The main job at full size, after 0.7.0

## The questions for many machines

1. Among 9,000 routers with one pacer each, does a new order for downloads, or a way round crowded friends, deliver more bytes without slowing a page? Small meshes have no site that is busy enough to show it. One simulated mesh of that size takes 20 GiB and eight cores, and each design needs several fresh ones.
2. Of ten fresh simulated meshes of 9,000 routers, how many have a slowest 1% of pages over 2 s?
3. What do pages take among 9,000 real routers with the defaults, tolls and shared uplinks, in the steady workload, the split and the big owner's, and where does that time go?
