# gateway-gives-another-tcp-port

State: fixed. Rank 3. Harm: wrong answer.

If another computer in the home had the router's port for TCP, the router's card named that port all the same. A friend who could not use UDP then called the other computer.

**Found by.** A test of 0.6.0 against miniupnpd, by a model.

**Cause.** A gateway's answer was not read. By NAT-PMP it may give another port than the one asked for (RFC 6886, 3.3), and gave 7466 for 7465. By UPnP it refuses, and the router made do with UDP.

**Fix.** One search serves both protocols. It tries four numbers until one is given for both transports, and gives back every other. Only if none is does it take UDP alone. A renewal keeps its number, since friends have that.

**Elsewhere.** The lease for TCP was ignored, so a shorter one ran out before its renewal. An answer with no lease, with port 0 or for another inside port passed for a mapping. The router does not speak PCP.

**Cost.** A router whose port is taken for TCP alone gets another number than with 0.6.0. Friends who know only its old card must be reached by it once, or get a new card.

**Test.** `gateway.TestUDPAndTCPGetOneNumber`, `gateway.TestARenewalKeepsItsNumberThoughTCPIsLost` and `gateway.TestAllOfANATPMPAnswerIsRead`.
