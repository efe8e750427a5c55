# Bug 512: a restore at new addresses stayed unhealthy beside its running original (not reproduced)

**How it showed,** once: 68 s of failed handshakes, and `tenure status --wait 1m` failed. No log or status of that run remains.

**Attempts.** 119 restores at new addresses beside a running original were all healthy within 7 s. They varied TLS, 3 to 6 backend servers, a kill or a staggered stop before the backup,
the order and delays of the start, and snapshots or `tenure restore`, on a machine with a load of 20 to 130. So the cause of the failed wait is unknown. After the changes below, 20 more with `tenure restore` took 1.7 to 4.0 s.

**Found on the way.**

- **The handshakes were no evidence of a stall.** Each status made every node ping the peers whose calls had failed, which includes the stored addresses of the original. That failed again, and renewed the entry, for as long as the status was polled.
  A node now skips a failed peer if the probe names it with another address: `TestProbePingsNoFormerAddressOfARequestedPeer`.
- **With a new cluster ID, the original looked silent instead of refusing,** so the restored cluster waited for leases and polls to time out, about 2.5 s. A peer that proves the secret and has another ID now counts as another node at that address: `TestProcessAtReusedAddressExecutesNoCall`.
- **One interleaving could last for ever.** Until the storage servers register, the map has only their former addresses. If two backend servers take new boots then, a metadata server needs witnesses that it must find elsewhere, as in [bug 453](bug-453-witnesses-at-new-addresses.md).
  `684e2d1` skipped the witnesses in that state, so this was not the cause. `TestRestoreAtNewAddressesSurvivesBackendRestartsBeforeTheWitnessesRegister` forces the interleaving.
