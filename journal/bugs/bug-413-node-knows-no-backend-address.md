# Bug 413: a node that was paused while all backend servers moved never joined again

**Found by** an independent model, testing the operator's tools.

**How it showed.** A metadata server was paused while three new backend servers replaced the old ones, or while all three restarted at new addresses. It then neither joined nor exited. After a crash of the other metadata server, 32 of 32 keys got 503, in 2 of 2 runs of each case.

**Cause.** A client asked for the layout only at the addresses of its last layout and of the configuration that it had read at its start.

**Fix.** Metadata and storage servers answer `backend.get_layout` too. A client that no backend server answers asks one of those in its map every 2 s. It takes only an address from the reply, and adopts a layout only if the backend server there confirms it, since the other node may follow an abandoned history.

**Test.** `TestIdleClientFindsTheBackendAfterAllServersWereReplaced`. On real processes the server now joins in both cases, and no key fails.

**Cost.** No message changes. A node still needs a restart if every metadata and storage server of its map has moved too.
