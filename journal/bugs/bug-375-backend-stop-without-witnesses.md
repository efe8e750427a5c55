# Bug 375: `--safe-to-stop` approved a backend stop while most witnesses were down

**Found by** an independent model, testing the fix of [bug 15](bug-15-snapshots-of-current-boots.md) before its release.

**How it showed.** Three of five storage servers are killed, and requests still succeed. The command approved a restart of `backend-1`, and then a stop of `backend-2`. 16 of 16 PUTs then got 503.

**Cause.** That fix makes running metadata servers refuse a new backend boot without a quorum of witnesses. The restarted server had caught up with its peers, and the advice checked nothing else.

**Fix.** The advice refuses the stop of a running backend server with slots, or of its host, unless the remaining storage servers are such a quorum. On real processes the command then refused the first restart, and approved both with all storage servers running.

**Test.** `TestBackendServerIsSafeToStopOnlyBesideAQuorumOfWitnesses` fails without the fix.

**Cost.** While most witnesses are down, the advice also refuses a stop whose peers have not restarted, since the status does not know which boots the metadata servers have checked.
