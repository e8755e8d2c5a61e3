# A region, and 20,000 hosts, on separate machines

## The questions

One machine of 32 cores left these open, since its hosts, controllers and driver took each other's cores ([lanes.md](../decisions/lanes.md#what-is-missed)).

1. At 20,000 hosts, is the length of a round set by the hosts' cores, or by the controllers? That needs real packed hosts with cores to spare, which is about 100 cores.
2. What is the first limit of `region`, whose 25,000 reads a second need a machine for the driver and 8 cores for each controller?
3. Do nine controllers serve more than three, when each brings its own cores?
4. Does a zone's loss and return go as on one machine, when its power and its links are really cut?
5. Does it shorten the slowest barriers to hold back a busy rack's bundles, to pace a round's racks, or to send small tenants' changes in rounds?
