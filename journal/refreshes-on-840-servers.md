# A full cache's first refreshes on 840 servers

## The question, written before the run

Do P1 to P5 hold among 840 servers while a full cache begins to refresh its objects, and while the controller and seven owners die at that moment?
Does a listing then return exactly the acknowledged keys? Do `tenure create` and `tenure status --wait` return?

[Bug 60](bugs/bug-60-large-cluster-outages.md) is fixed for 79 processes on one machine, where a CPU quota stands for the load. That cannot show whether another loop begins among 46,000 pairs of a gateway and an owner, on links that cost CPU time.
The storm needed about 450,000 writes/s on the shape of [the last run](thousand-machines.md#840-servers-on-500-machines), so this run has the same servers, with three quarters of the load machines.
`c647f681` then runs on the same machines, to show that the load still triggers the storm. 25 small machines first check the scripts.
