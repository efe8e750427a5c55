# A congested gateway sends each batch once

## Problem

A gateway sent every body to each replica. For a create of 8 KiB its machine passed 25.8 KB, of which 16.6 went to storage servers, and those machines
[limit a burst](where-the-time-goes.md). With 10 gateways and 43 storage servers, an append took 36 ms at its caller and 1.4 ms in its handler, while a gateway's tunnel thread was 80% busy.
Sending one copy leaves 17.7 KB, which bounds the gain at 1.46. It costs a sixth serial round trip, and gives the storage servers half as many bytes again.

## Design

[The manual](../docs/protocols/data.md#forwarding) has the rules.

## On separate machines

Not measured yet.
