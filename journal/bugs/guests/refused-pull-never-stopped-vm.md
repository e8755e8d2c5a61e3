# A host whose pulls were refused never stopped its VMs

A model tester of the core found it.

**How it showed.** A firewall answered a host's TCP to the controllers with resets, and passed its UDP. `vm stop` timed out, and the VM ran on for as long as that lasted. With the TCP dropped, it stopped in 2.2 s.

**Cause.** A host's VMs come with a load, which is fetched in datagrams only if the host is cut off. They passed to the lane of updates, which always fetches, only once one try had lasted a second. A try that fails at once never does.

**Fix.** They also pass to it once a load has failed.

**Test.** `TestAHostWhosePullsAreRefusedFollowsItsVMs`.

**Cost.** After a failed load, a host may ask for its VMs twice.
