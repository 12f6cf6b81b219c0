# upgraded-holder-leaves-readers-waiting

State: fixed. Rank 3. Harm: availability.

When a holder of 0.3.1 was killed and came back upgraded, the connections that it had lost hung for minutes. No release had this bug.

**Found by.** An independent test of a mesh with both releases, by a model.

**How it showed.** An open connection had no reset after 60 s. If 0.3.1 came back, it had one at once.

**Cause.** A holder now derives its part of a ticket from 15 bytes of the stream's id. So it took its old tickets for another holder's.

**Fix.** It knows both forms.

**Elsewhere.** The reverse case, a holder that goes back to 0.3.1, cannot be mended from here.

**Cost.** One more hash for a hello with another holder's ticket.

**Test.** None is left. Routers of those releases no longer speak to this one, so the fix and its test have gone.
