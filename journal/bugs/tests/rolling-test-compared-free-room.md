# The rolling upgrade's test compared the machine's free room

`make test-rolling` failed once in CI, with `host list: 0.2.disk_mib = 25630` as a stored field that a restart had changed.

That field is the room which a host offers. By default it is nine tenths of what the store can hold, less other programs' files, and the test's store is on the disk that the other stages fill. So the agent had rightly reported a new size between the two readings.

The test had failed for this before. Its first reading was then moved to after an agent's restart, which missed the cause and left that restart unchecked.

The host with real guests now gets a fixed offer, as those of `make test-upgrade-0.4.0` do. That is a stored value, so the first reading is before the restart again.
