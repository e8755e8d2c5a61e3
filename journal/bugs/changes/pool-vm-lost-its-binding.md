# A new VM lost its binding to a deleted one with the same address

Found by a test of ranges, on the real programs.

**How it showed.** One change created VMs, deleted the last VM of a range that lay over a pool, and removed the range. The new VM that drew the old one's address never ran.

**Cause.** A deletion goes by the address. It was put before the creations only if a flag was set, and drawing from a pool did not set it.

**Fix.** A change that touches ranges always puts deletions first. The flag is gone.

**Test.** `TestAPoolGivesANewVMTheAddressOfARangedOneThatGoes` in `state`.

**Cost.** A stable sort of such a change's ops.
