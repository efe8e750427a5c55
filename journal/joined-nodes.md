# Nodes without a table, secrets in files, and a read-only status

## Problem

Every process needed a `[[node]]` table, in a file that also held the secrets. An autoscaler cannot edit that file, and whoever read the status could destroy the cluster.

The controller already admitted any metadata server, and the planner any gateway. So flags in place of the table would have seemed enough. But three mechanisms used the file as the list of nodes that may hold state in memory:

- `tenure create` refuses while a gateway or metadata server has a map (R24).
- A starting metadata server asks the running ones. After a rollback of all disks they are the only evidence (R32).
- The status lists a node that waits, even without a controller.

With flags alone, each would have skipped joined nodes silently.

## Where joined nodes are listed

| Option | Why not |
|---|---|
| In the map | Each join and exit costs a commit and a push to every node. The map is also what is missing or rolled back when the list is needed |
| In the planner's heartbeats | They need a map and a controller, and a new planner starts empty |
| On the backend's or the witnesses' disks | The list returns to its snapshot with them |
| **In the memory of five backend servers** | Chosen. They are the only nodes that every process knows, and they answer before their disks are admitted |

These were compared by reasoning; only the last was built. A joined node sends at most five small calls a second, none to the controller.

A restarted backend server has an empty list, so a decision waits until one has run for 3 s. The first version waited only if the starting server or a member of the map had no table. That misses a snapshot from before the first join,
so every cluster now waits, except the configured nodes of one on loopback addresses, where `tenure up` should start at once. A node that cannot reach the backend within those 3 s is missed, as a configured one is that misses its poll.

## What `--join` transfers

- **The file as it is now.** Adding a server restarts no node, so the copy in memory may list servers that are gone.
- **Only from a node with a file.** A joined node refers to the backend servers. If it passed its own copy on, pods could hand old settings to each other for ever.
- **No secret.** The joining process needs `cluster.secret` and the certificate to connect anyway, and without TLS the others would cross the network in the clear.
- **Not the cluster's ID.** A restored copy has the original's secrets, and may get its addresses. A gateway that took any ID could serve a drill's data to production.

The default name derives from the address. A random one would add an access log file for each start, and a pod's name can exceed 32 characters.

## Read-only status

A second credential in the handshake, with a list of permitted methods, would need a certificate of its own, and the status calls a method that also executes changes. Reading the map would need a backend get, which reads any key.
The monitoring port already built the whole status behind a password that opens nothing else. So it also serves JSON, and evaluates `--safe-to-stop`, from a read that began after the request.

## `cluster.secret`

It has three jobs: the handshake, deriving access keys' secrets, and encrypting imported ones. Accepting two values in the handshake would spare the stop. But after a leak, which is the reason to rotate, every access key must change anyway,
and the old value must stop working at once. So the manual has a procedure with a stop, which a test follows.

## Measurements

One run, on 20 cores that other work kept at a load average of about 200, so the times are upper bounds. Beside `tenure up` and `tenure verify`, 400 gateways and 150 metadata servers joined within 200 s, 8 and 3 at a time, each at a new address.
Each stayed for a second after it was ready. Every fifth was killed, and the others got SIGTERM.

| | Median | Slowest |
|---|---|---|
| Start to ready, gateway | 2.0 s | 9.1 s |
| Start to ready, metadata server | 0.9 s | 6.3 s |
| Signal to exit, gateway | 0.2 s | 1.6 s |
| Signal to exit, metadata server | 1.1 s | 7.3 s |

P1 to P5 were kept over 27,491 acknowledged writes and 29 takeovers, with a longest outage of 6.9 s. A second run with 60 and 30 had a slowest start of 16 s and a slowest exit of 13 s.
The idle controller sent 148 frames/s before and 154 after, and the status listed the original 11 nodes. In 90 rounds of `go test ./test/join -run ComeAndGo -rounds N`, the map stayed between 3,072 and 3,107 bytes.

## Left open

- A process keeps a small record of health for every peer that it has ever called, until it restarts.
- A joined metadata server picks its log's backend slot by a hash of its name, which spreads logs less evenly than the order of tables does.
- Joined nodes take no part in the division of a machine's cores.
