# `salvage` silently stops at damage in an earlier segment

Found by a model tester of the operator's tools. A regression of the fix of [bug 38](../../bug-numbers.md), which 0.3.0 does not have.

**How it showed.** One bit flipped in a length in the first of two segments. `salvage` succeeded without all that followed, and the restore reopened a revoked rule.

**Cause.** When it only reads, the library takes a record that is cut short for a torn tail, in any segment. `checkRecords` checked only where the last segment stopped.

**Fix.** Every segment but the last must be readable to its end (`checkWhole`), for a start and for a salvage.

**Test.** `TestDamageInAnEarlierSegmentIsNotATornTail`.

**Cost.** A start reads each earlier segment once more. A last segment that is gone has [an entry of its own](salvage-misses-lost-end.md).
