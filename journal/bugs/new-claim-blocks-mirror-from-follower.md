# new-claim-blocks-mirror-from-follower

State: fixed. Rank 3. Harm: availability.

If the first holder was back on an old disk and then signed a new claim, its follower gave no list to any mirror. So the manual's way to bring the later files back waited for ever.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After `wick claim --unlisted`, or a rekey and a new invitation, the owner's mirror still waited after 150 s, in 4 runs of 4.

**Cause.** A new claim changes every entity tag. A follower gives a list only while that has the tag which it stored with its number, and it stored one only at its start or after it had copied. It copies nothing from a first holder that is behind.

**Fix.** A follower that has nobody to copy from stores the tag of its intact copy whenever that differs, as it does at its start.

**Elsewhere.** The same holds for a follower whose first holder goes away just after a new claim.

**Cost.** A follower that is alone looks through its folder after each search, for at most a twentieth of its time.

**Test.** `holders.TestANewClaimKeepsNoMirrorFromAFollowerThatIsAhead` fails without the fix.
