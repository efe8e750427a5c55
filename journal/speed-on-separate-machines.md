# Speed on separate machines

## The questions, written before the runs

1. **Which designs pay where packets and bytes cost CPU time?** Forwarded appends, earlier hedges and shorter holds each trade a wait for traffic, and loopback charges almost nothing for either.
   A quarter of the registry's shape has its load for each machine: 10 gateways, 6 owners and 43 storage servers. The builds alternate with `c647f681` on the same machines, three times each.
2. **Where does the main job's time go at full size, with the designs that won?** 200 million objects need 172 storage hosts. It runs once.
