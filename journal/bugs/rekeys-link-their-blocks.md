# rekeys-link-their-blocks

State: open. Rank 2. Harm: exposure.

Every member can see which blocks were rekeyed on one day, as by `wick rekey --all`, and guess that they share an owner. Unless a seizure leaves you no time, rekey such blocks on different days.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Claims that are signed together arrive together, and have the same generation for as long as they stand.

**Cause.** A claim must beat every unseen claim of an earlier day. So different days have separate ranges of versions, and a version shows its day.

**Fix.** None. The help of `rekey`, the guide to keys and the threat model now say so.

**Tried and failed.** Nothing was built. Spreading claims over minutes, or a random step, leaves the day, which links them if few members rekey that day. Claims signed ahead for later days would leave a lost site down, or a thief serving, for those days.

**Elsewhere.** The notices that go with the claims arrive at the same moment.

**Cost.** None.

**Test.** `home.TestBlocksThatAreRekeyedTogetherDoNotShowIt` is expected to fail. No leak study plays it.
