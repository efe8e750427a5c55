# Bug 1550: a server starts with a limit of open files that its connections exceed (open)

**Found by** an independent model, testing the fix of [bug 1373](bug-1373-file-caches-ignore-the-descriptor-limit.md) on processes. The previous release has it too.

**How it shows.** The cluster has 8 gateways, 5 metadata, 3 storage and 3 backend servers, with `max_procs = 4`. With a limit of 112 open files, the backend servers start, and then accept no further connection.
Requests waited for over 20 s, and the status called all three servers unreachable. Only their logs name the cause. With a limit of 1,024, the longest wait was 0.2 s.
Among 18 nodes with a limit of 128, backend servers also failed to write checkpoints, and `tenure status --wait` still reported a healthy cluster after each fault.

**Cause.** The fix of bug 1373 limits data files, and nothing limits connections between nodes. Each event loop of each caller opens up to six to a server, and only the caller closes an idle one.
`fitFileCache` accepts every limit from 96 on, whatever the number of nodes.

**Why it is open.** Refusing a limit below six connections for each event loop would stop clusters that work, since callers use only some of their lanes. A server also knows neither its callers' event loops nor the nodes that will join.
A fix needs the server to close idle connections when descriptors run short, to keep some for its own files, and to report the shortage in the status.

**Workaround.** Raise the hard limit with `ulimit -n` or `LimitNOFILE`, as [the configuration](../../docs/configuration.md#open-files) describes.

**Test.** `TestLowestAcceptedFileLimitHoldsTheConnectionsOfAllNodes` is expected to fail. It checks the arithmetic of the accepted limit, and opens no connection, so a fix that closes connections must replace it.
