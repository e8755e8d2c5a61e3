# Five tenants' DNS leaves their neighbours few ports, or none

Still open, and new with the move of masquerading into the filter's programs. Found by a model tester of that change.

**How it showed.** Five tenants each asked one resolver 10,000 things. Of 40 later tenants on that host, ten got no answer. So it is after 30,000 closed connections to one server: a sixth tenant could hold 32.

**Cause.** A finished flow keeps its port from other tenants for 3 minutes, and four tenants take all but the last few ports to one service.

**Fix.** None yet.

**Test.** `known-issues/packets/dns-starves-neighbours.py` and `closed-connections-starve-neighbour.py`, which are expected to fail.
