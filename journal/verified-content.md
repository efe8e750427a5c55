# Verifying that a key names its bytes

## Problem

Under `create-only`, a truncated blob under a Bazel digest got 200, and the right one then got 403 for ever. Only gateways see the bytes, but only an owner knows the current rules.

## Options

| Option | Verdict |
|---|---|
| The gateway refuses by its own map | A stale gateway stores wrong blobs after the command has returned. Its refusal also skips the outcomes, so the retry of a write from before the rule would get 400 (R15). `spec/content.pml` has the first counterexample |
| Hash every body whose key looks like a digest | It needs no map, but most keys of a build cache look like that, so clusters without the rule would pay |
| The owner answers 503 to an unchecked write | Clients without retries fail for 2 s after each new rule, and a completion has no body to hash |
| **The owner asks, and the gateway reads the stored body back** (R41) | Chosen. One path serves stale gateways, completions and any new front end. Hashing on arrival is only an optimization, and a signed payload has that hash already |

The version keeps the result of the check, in two bytes. So a repeat needs no [comparison](../docs/protocols/requests.md#replaces-and-patches), and `tenure rule check` reads only the objects from before the rule.
A right blob does not replace a wrong one from before the rule, since `create-only` promises that no object changes.

A completion's check has its own digest of the parts. Sharing that of R31 would let a later comparison vouch for parts that the check never read.

## Cost

Median milliseconds of one serial client without a signature, on a busy machine:

| Body | `create-only` | Its repeat | `content-addressed` | Its repeat |
|---|---|---|---|---|
| 1 KiB | 2.3 | 4.1 | 2.3 | 2.3 |
| 1 MiB | 8.0 | 13.7 | 8.9 | 9.0 |
| 32 MiB | 103 | 149 | 133 | 128 |

A completion of 256 MiB takes 0.41 s instead of 5 ms, so it reads 660 MB/s. SHA-256 cannot be joined from parts. A wrong body is appended before the owner refuses it, and is collected like that of a 412.
