# The leak studies of 0.5

**Problem.** The threat model's figures came from several builds before this release, and no study with 9,000 routers had been repeated since shortcuts, shelves and admission were added. No study was large enough to bound what routing shows.

## The question for more machines

Among 9,000 routers, do observers name owners or readers more often than with 0.4.0, in [studies A, B, J and L](figures/leaks.md#runs)?
Each of the six runs has taken up to 32 GiB and one or two processor hours, so one machine holds three at most. Six machines with 32 GiB are the fewest that run them side by side.

The bound for routing needs no more machines. With 1,000 routers, about four processor hours bound it at 1.25 times a blind guess. With 9,000, that would take about 400.
