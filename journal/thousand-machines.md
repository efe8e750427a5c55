# The control plane on 1,000 machines

## The questions, written before the runs

1. **Do 1,000 processes on one machine, with the map of 30 billion objects, have no election in ten minutes of load?** At `dfb4f638` they did not even form, on 26 cores of which the hypervisor took a quarter.
   Is that the machine or a regression? The smallest setting that tells is one machine of 32 cores that runs nothing else.
2. **If they do: is the control plane stable on 1,000 machines?** Does a rate that rises toward 1,000,000 writes/s cause an election? Do P1 to P5 hold when the controller and seven owners are killed under it?
   Is the rate for each server core at least 382 writes/s, which is 0.8 of that of [260 servers](where-the-time-goes.md)?

One machine cannot answer the second: its 1,000 processes carry 400 writes/s, loopback has no queues, and [bug 60](bugs/bug-60-large-cluster-outages.md) showed only above 130,000 writes/s on separate machines.
It runs once. About 40 machines run the same scripts first, only to check them and to size the roles.
