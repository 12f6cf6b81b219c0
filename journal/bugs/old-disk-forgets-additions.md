# old-disk-forgets-additions

State: open. Rank 2. Harm: lost data.

After an old disk is put back, the ports, readers, friends and invitations that you added since are gone, and `config.toml` is as it was. What you took back under 0.3.0 or earlier returns, other than links and claims.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** It was documented. The old disk also went back to fewer legs, to all guards, and to serving while cut off.

**Cause.** The mesh stores that something was taken back, and nothing else of a router. Older releases told it nothing.

**Fix.** In part. Fewer legs, all guards and serving while cut off are now grants, so an old disk learns when they have ended. It may announce the block as before in the moment between catching up and heeding.

**Tried and failed.** Nothing was built for additions. They exist only on the lost disk and in part at followers, from which a first holder must take nothing, since a dishonest one could add readers. A backup brings ports and readers back, and a reader's name brings the same link back. What is left to try is for a first holder to take back from a follower those readers whose links its own key derives.

**Elsewhere.** A disk from a line that was itself abandoned has keys that the present disk never had, so it misses their withdrawal.

**Cost.** One notice for each such change of hiding.

**Test.** `home.TestAnOldDiskLosesNothingThatWasAddedSince` is expected to fail. `home.TestAnOldDiskLearnsThatItsBlockIsBetterHidden` fails with the fix for legs taken out.
