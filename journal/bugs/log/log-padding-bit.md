# One bad bit in a padding count makes a start erase the rest of the log

Found by a model tester of the operator's tools. A regression of 90ee650, which 0.3.0 does not have.

**How it showed.** A start truncated the log at the damaged record, and `salvage` dropped all that followed with no warning. At the upgrade from 0.3.0, a lone controller then served the old state as healthy, and gave a lost guest's id and disk to a new VM.

**Cause.** A record's checksum leaves out the count of its padding. So the record decoded, and ended off a multiple of 8. `checkTail` looked for later frames at the wrong offsets, found none, and took the damage for a torn tail.

**Fix.** `checkSegment` calls a log corrupt if a record ends off a multiple of 8. A torn write cannot cause that, because a frame's length and padding count share one aligned word.

**Test.** `TestABadPaddingCountIsNotATornTail`.

**Cost.** Such a log is refused even where the damaged record is its last.
