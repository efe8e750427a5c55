# Bug 335: an only member that accepts no calls is never replaced (open)

**Found by** an independent model, testing partial heals. `b7efb46` and `3e0818f` both have it.

**How it shows.** One metadata server's host drops inbound connections. The other metadata servers crash, and restart 1 to 4 s later. The first is elected, seals them and takes every shard. No write succeeds until its host accepts connections again. Nothing is lost.

**Cause.** Joining needs a call to the controller. The controller resigns only if members report that they cannot call it, and there are none. A server that is no member does not campaign while the controller renews its lease and commits maps.

**Why it is open.** Two fixes were considered, and neither was implemented.

| Option | Obstacle |
|---|---|
| A server that cannot join campaigns | Across a partition with a gateway on each side, two servers would depose and seal each other in turn |
| An only member resigns if storage servers answer its polls and no heartbeat arrives | It looks safe, but does not cover a gateway or storage server on the same host, whose heartbeats arrive |

[Bug 331](bug-331-cut-off-controller-after-a-partial-heal.md) removed one way into this state without a crash, in which a controller that reached nobody sealed the others.

**Test.** `TestRestartedServerReplacesAnOnlyMemberThatAcceptsNoCalls` is expected to fail.
