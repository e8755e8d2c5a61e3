# The lead went round voters whose disks were equally slow

Found when a change to reads shifted the random numbers of `TestSlowVotersElectALeader`. It had passed by the luck of its ten seeds.

**How it showed.** With 500 ms a sync on every voter, the lead was handed on twice or more in 35 of 400 runs.

**Cause.** A voter judges its disk by the quicker of its last two writes, so that one slow write does not cost it the lead. It offered itself as a successor by the same figure.
A write that joins a sync under way seems quick, so followers reported 20 ms.

**Fix.** A voter offers itself by the slower of the two. Taking only the last write changed nothing.

**Test.** `TestSlowVotersElectALeader`, unchanged. Of those 400 runs, none fails now.

**Cost.** After a slow write, a voter looks that slow as a successor until it has made two quick ones.
