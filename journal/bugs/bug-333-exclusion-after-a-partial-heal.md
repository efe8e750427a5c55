# Bug 333: a healthy backend server was excluded after a partial heal

**Found by** an independent model, testing network faults on real processes.

**How it showed.** Three hosts dropped inbound RPC connections for 12 s, and then hosts 1 and 3 healed. No write succeeded until host 2 healed too, 30 s later. Nothing was lost.

**Cause.** A peer's silence accumulated while the server heard neither peer. backend-2 could still dial out. At its first heartbeat reply, both it and the replying peer counted the third server as silent, so it excluded that one at once. The excluded server had to call backend-2 to count again, and could not.

**Fix.** When a peer is heard after an absence of at least `PeerTimeout`, `discardSharedSilence` restarts the other peer's `ExclusionDelay` and discards its refused connection. That can only postpone an exclusion. Nothing changes while the two survivors hear each other, so the times of P5 hold. A shorter absence restarts nothing, since a lossy or one-way link between the survivors could otherwise prevent the exclusion of a dead server.

**Tests.** `TestSilenceOfBothPeersDoesNotCountTowardExclusion` fails without the fix. `TestPeerThatStaysSilentAfterPartialHealIsExcluded` and `TestShortInterruptionsBetweenSurvivorsDoNotPreventExclusion` check that a silent server is still excluded. On real processes, 2 of 3 runs had the outage of 30 s before the fix. With it, 7 of 7 had no exclusion, and outages of at most 3.0 s.

**Cost.** After the survivors have lost contact for about 2 s or more, they exclude a silent third 4 s after they regain it, and a crashed one at the next refused heartbeat. Such interruptions less than 4 s apart postpone the exclusion of a silent server while they last.

**Not changed.** A server whose inbound connections are reset, but which can dial out, is excluded and rejoins hundreds of times in 30 s, with and without the fix. Outages stayed under 1 s in two runs with the fix.
