# A busy VM's streams go to another tenant

Still open, and what is left of bug 6. Found by a model tester of the masquerading in the filter's programs.

**How it showed.** A VM made more flows in 3 minutes than it has records. Of 200 streams that a server went on sending to its oldest ports, 32 reached another tenant.

**Cause.** An ended flow's port rests before another tenant may have it, but a VM has only so many resting ports. Past that they are freed at once.

**Fix.** None yet.

**Considered.** Refusing that VM's new flows would close it, but datagram records must yield to new flows (bug 53), and `TestAVMMasqueradesOnlyItsShare` holds the filter to that.

**Test.** `known-issues/packets/busy-vms-streams-go-to-another-tenant.py`, which is expected to fail.
