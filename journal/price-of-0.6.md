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

## Again before the release

The same command compared ad57a016 with fd8b24c2.

| Run | 0.5.0: median; 99%, in ms | Routers' cores | fd8b24c2: median; 99% | Routers' cores |
| --- | --- | --- | --- | --- |
| 1 | 736; 5,130 | 4.44 | 1,281; 1,787 | 4.80 |
| 2 | 705; 966 | 4.46 | 1,306; 5,848 | 4.55 |
| 3 | 741; 1,268 | 4.84 | 1,341; 1,952 | 5.41 |

No page failed, and the median takes 1.77 times as long. In the third pair the host took 3% and 7% of the processors' time, and the lab called the last run saturated.
Each build had one run whose slowest 1% took over 5 s. In just those two, the busiest link was one of 4 Mbit/s, so a busy site's path had probably been [drawn through it](bugs/crowd-exceeds-one-leg.md).
