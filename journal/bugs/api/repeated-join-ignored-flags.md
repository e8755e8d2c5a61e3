# A repeated `agent join` ignored its flags

Found by a model's test of 0.4.0 as an operator, in the case `join-again-ignores-flags`.

**How it showed.** A join with `--zone east` was interrupted, and run again with `--zone west --cpus 2`. It succeeded, and the host was in east with all its CPUs.

**Cause.** Any request with the same key counted as a retry.

**Fix.** One with another zone, rack or capacity is refused, with the recorded values and the way to change them. To apply it would let a spent token move a running host to another zone.

**Cost.** One rule of the log.

**Test.** `TestARepeatedJoinMustDescribeTheSameHost`.
