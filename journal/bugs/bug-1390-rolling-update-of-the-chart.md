# Bug 1390: the chart's rolling update outruns DNS, and continues past an unready pod (open)

**Found by** an independent model at c647f681, on processes. Kubernetes was emulated by following its source, and not run.

| Case | Cause | Result, in two of two runs |
|---|---|---|
| A restarted pod's name resolves to its old address for 30 s, as under kubeadm | A server is ready before any peer has reached it, and the next pod stops after `minReadySeconds`, which is 10 | 503 for 12 to 30 s |
| One pod is unready when the update begins | Under `podManagementPolicy: Parallel`, Kubernetes deletes the outdated pod with the highest number without checking the others, unless `MaxUnavailableStatefulSet` is on | 503 for 12 to 15 s |

**Fix, not tried.** Make readiness need an incoming call to the advertised address, or give each pod a stable address. Check the status in a pre-upgrade hook, or use `OnDelete`.

- Some releases of Kubernetes ignore `minReadySeconds` under `Parallel`, so raising it is not enough.
- `OrderedReady` cannot start a cluster, since a server is ready only after it has reached its peers. The policy of an existing StatefulSet is also immutable.
- A hook does not cover `kubectl rollout restart`, and must not block an upgrade that repairs the cluster.

**Tests.** `TestRollingUpdateWaitsForTheNameOfARestartedPod` and `TestUnreadyPodHoldsBackARollingUpdate` are expected to fail under `make test-chart`. They check only the rendered chart, so a fix of readiness needs its own test.
