# The final check of the seventh release

The last change of product code is in `acfb97cf`. Later commits change only tests, the release archive's contents and documents.

| Check | Code | Result |
|---|---|---|
| [The history check](history-check-format-9.md), repeated on 20 cores | `acfb97cf` | 1,258,000 attempts, 121 faults and 118 restores, with no violation. The longest outage took 3.1 s. All 102 planted answers and a planted rollback were detected |
| 3,000 new seeds, from 9,000,000 | `919bfb72` | All passed |
| 5,000 new seeds, from 10,000,000: 32 hours of virtual time | `acfb97cf` | **Three failed,** none with a wrong answer or a loss. See below |
| 119 scripts that reproduce the bugs of earlier releases, some adapted to today's commands | `acfb97cf` | 114 passed. See below |
| [The upgrade from `dfb4f638`](cluster-version.md#rolling-from-dfb4f638) | `acfb97cf` | No failed request, and P1 to P5 kept |
| The fixtures of formats 1 to 9 | Each run of CI | They open |
| The README's commands in a fresh clone and from the archive; the manual's upgrades from `dfb4f638` and `684e2d1` | `70b6ce4f` | Passed. `make test-release` passed again at `69375b80` |

## The seeds that failed

| Seed | Cause | At `dfb4f638` |
|---|---|---|
| 10000509 | [Bug 1220](bugs/bug-1220-final-check-reads-a-copy-on-a-lost-host.md): the check required a third copy on two hosts. It was replaced, and the seed passes | A directed test fails alike |
| 10000671 | [Bug 365](bugs/bug-365-flood-of-the-only-shard.md), open: an outage of 11.7 s for clients that abandon each attempt after 300 ms | As frequent under that fault |
| 10003778 | [Bug 1222](bugs/bug-1222-removed-server-waits-for-a-lost-host.md), open: a removed storage server cannot rejoin while another is lost | A directed test fails alike |

## The scripts that still show their bug

- Bug 62, and the wait of a listing on starved backend servers, which is part of bug 365.
- A latent corruption together with a lost host, which is beyond two copies.
- Two bursts of bug 53. In one, 1,700 connections reach a gateway with 20% of a core, and small PUTs are refused within 1.5 s. That depends on the burst's speed.
  With the clients on 32 cores it showed in 7 of 8 runs, and in 3 of 4 with `dfb4f638`. On four cores, it showed in none of six runs of either.
