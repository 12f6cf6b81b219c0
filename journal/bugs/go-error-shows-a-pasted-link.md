# go-error-shows-a-pasted-link

State: fixed. Rank 3. Harm: exposure.

Given `http://LINK/`, `mesh.Dial` returned an error that had the whole secret link.

**Found by.** An independent test of the Go package, by a model.

**Cause.** The address was split at its colon, and only the host was cut short. The link was in what passed for the port.

**Fix.** An address whose port is no number is cut short as a whole.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `mesh.TestErrorsShowNoSecret`.
