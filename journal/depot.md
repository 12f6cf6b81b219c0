# A depot at the guard

**Problem.** Every byte of a site crosses one leg. [Shelves](shelves.md) mended that for repeated answers, but filled by reading, and so showed any reader what others had read.
