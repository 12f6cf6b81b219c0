# What the fixes of 0.6 cost the main job

0.5.0 (ad57a016) and 1c305d7b ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each had its own lab and its own defaults.

    wick-lab bench --routers 600 --seed 115702 --settle 25s

| Run | 0.5.0: median; 99%, in ms | Routers' cores | 1c305d7b: median; 99% | Routers' cores |
| --- | --- | --- | --- | --- |
| 1 | 725; 1,330 | 4.68 | 1,272; 1,768 | 4.74 |
| 2 | 716; 1,116 | 4.36 | 1,295; 1,769 | 4.89 |
| 3 | 724; 1,031 | 4.91 | 1,275; 1,791 | 4.67 |

None of the 2,852 pages of a run failed, and no run had a wrong byte or a lost claim. The median takes 1.76 times as long, and the slowest 1% 1.59 times. Processor time is within 0.5.0's range.

We put the difference down to [the second round trip](bugs/seizure-reads-link-and-path.md), which that entry prices by itself. These runs do not separate it from the other fixes. The lab serves islands in both builds. The runs with 9,000 routers were not repeated.
