# crowd-buries-written-answers

State: fixed. Rank 2. Harm: availability.

When a crowd asked a site on a narrow line for more than it carries, some visitors had neither a page nor a refusal for minutes, and the site stayed slow after the crowd had gone.

**Found by.** A model's study of full legs, in virtual time.

**How it showed.** A line of 1 Mbit/s was asked for twice what it carries. Of 264 pages, 74 were neither whole nor refused within 30 s, and the slowest took 150 s. Half a minute after the crowd, the median page still took 12 s.

**Cause.** The program was given 4 MiB of requests whatever the leg's width. Their answers cannot be refused, and fresher ones buried them. Visitors who lost their place came back too late for a refusal. And the rule that puts a small backlog first kept every page late.

**Fix.** [Full legs](../full-legs.md) has the changes, with their figures and costs.

**Test.** `slowlines.TestAnOverloadedSiteAnswersOrRefusesInTimeAndIsSoonQuickAgain`, `slowlines.TestNewPagesAreSoonQuickWhateverTheBacklogOfAnOutage` and `session.TestAVisitorThatLosesItsPlaceLateIsRefusedAndNotSentRound`.
