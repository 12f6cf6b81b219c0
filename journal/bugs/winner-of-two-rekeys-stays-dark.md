# winner-of-two-rekeys-stays-dark

State: fixed. Rank 1. Harm: availability.

If two routers rekeyed a public site at about the same time, the winner could make it unlisted, so that its public link hung while the router called it reachable.

**Found by.** The audit's plan `short`, in one of three whole runs of CI on about the same code. Another of them failed that plan on starved cores, with other sites, and was not traced.

**How it showed.** Two routers rekeyed a public site at 18 s. The winner was stopped before its command had ended. Every later request timed out, even its own, and none reached the site.
Its log and its censuses show that it had the rival's claim about a second before its own. A seeded search of twelve whole routers, with two rekeys amid stops and kills, showed the same in 1 of 16 seeds, and the winner's command had printed a secret link.

**Cause.** No packet was lost. [Every later claim has the bit for "unlisted"](unseen-unlisting-beats-rekey.md), and a notice says that the site is public all the same. The claim and the notice travel apart.
A rekey that signed between their arrivals took the site to be unlisted, which is the safe side, and strangers to an unlisted site get no reply. The command said so in words that did not fit the case, and the audit's member did not heed them. Release 0.7.0 has the same rule.

**Fix.** A rekey that would unlist a site for that reason alone waits up to 5 s for the notice. If none comes, it still unlists, since the rival may really have done so. It then says why, and names the command that opens the site again.
The audit's member runs that command for the one site that has two heirs, as it already resumes that site's ports.

**Cost.** A rekey takes 5 s longer if another router has unlisted the site, or has stopped between its claim and its notice.

**Wrong guesses.** Heralds' seats for two claims of one version, slot keys that the stop had cut off, and the audit's resuming of ports. Seats are kept by claim, and a closed port is refused at once.

**Not built.** Opening the site when the notice comes later would break the command's word that only the secret link works. Holding a claim back until its notice is saved would let a flood of new blocks delay a rekey after a seizure.

**Elsewhere.** `wick keys recover` reads the same notice, but of a router that has been lost. No claim of that one is fresh.

**What is left.** [A rival whose notice never comes](stopped-rival-unlists-a-site.md).

**Test.** `e2e.TestARekeyKeepsASitePublicThoughARivalsNoticeIsLate`, which fails without the wait, and `e2e.TestARekeySaysWhyItUnlistsIfARivalsNoticeNeverComes`.
