# A later snapshot broke questions about a VM's past

Found by reading, during the fixes to `explain --at`. No release had it.

**How it showed.** The search for a VM's past panicked if that VM's next entry was about a snapshot. `explain --at` and `owner` both rest on that search.

**Cause.** Since [snapshots are in a VM's trail](vm-trail-omitted-snapshots.md), an entry can have a VM's key and no change of it. The search took the change for granted.

**Fix.** It passes over such entries.

**Test.** `TestARecordThatOnlyConcernsAVMLeavesItsPastAlone`.
