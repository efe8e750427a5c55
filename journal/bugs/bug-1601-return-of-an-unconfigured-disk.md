# Bug 1601: the manual's step for a returning disk failed for a server that the configuration lacked

**Found by** an independent model, on processes.

**Cause.** `recover apply` admits only a disk that the plan names as absent, and a plan can name only configured servers. The manual counted an unconfigured server as absent without saying so.

**Fix.** The manual says to add the server, and to recover again with `--absent`, which worked in three of three runs. The program is unchanged, so no test is new.
