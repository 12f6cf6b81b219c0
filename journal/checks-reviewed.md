# A review of the checks that changed after 0.6.0

A model that had written none of them read each change, and ran 142 fault scripts on 5d10e495, six at a time on a busy machine.

| Change | Verdict |
| --- | --- |
| The audit's check **alone** | It waits only while a stopping friend is seen to send on a link that is not cut. That router does have a tunnel |
| The audit's excuse for slow witnesses, and its checks **dark** and of restores | Stricter |
| `.ci/run` | A fault that was planted in each step failed the run, in both schedules. No test became heavy. [Moved packages](bugs/moved-packages-left-the-checks.md) had dropped out |
| [The leak test under churn](bugs/three-lucky-pairs-fail-a-leak-test.md) | Weaker for what only polls cause, which was mended |

134 scripts passed. Of the other eight, one found [a regression](bugs/fast-start-fills-a-slow-line.md), and one shows [an open bug](bugs/full-follower-waits-for-consent.md), as it does with 0.6.0.
Five had a set-up that was out of date or wrong, and their mended copies passed. The one that overloads a core failed while other scripts shared that core.
It then ran once more beside 0.6.0, each on a core apart, and both passed.
