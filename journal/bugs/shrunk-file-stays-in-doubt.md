# shrunk-file-stays-in-doubt

State: not shown. Rank 1. Harm: wrong answer.

After a first router's directory was put back, a file that had shrunk gave 503 for 120 s in spite of further edits, and a restore to that time gave an older version and reported success.

**Found by.** An independent check of a record of readers' requests, by a model, in one of five runs under faults. The restored version was 98 s out of date. In another run, a file whose deletion was in doubt was restored as present, 112 s after that deletion.

**Cause.** It is not traced. `folder/truncated.go` compares a shorter file with the longer version, and probably never decides if no router has those bytes. A history has what was published, and a restore does not count a doubt as unsure.

**The try.** A probe on real routers showed the 503 in 1 of 5 runs, and `wick status` named the file. Its three controls passed. No script shows it reliably, and no fix has been tried.
