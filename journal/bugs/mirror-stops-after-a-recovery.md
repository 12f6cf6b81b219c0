# mirror-stops-after-a-recovery

State: closed. Rank 3. Harm: availability.

After a site's owner had recovered it on a new router, a reader's mirror kept failing with the advice to try later.

**Found by.** An independent test that followed the manual as a new member would, by a model.

**Cause.** The new router cannot show that its files are later than the mirror's, and no waiting changes that.

**Fix.** The message names the move and `--older`, and so does the manual. The mirror still does not replace files unasked, since the owner may have put back older ones.
