# A page of the trail left rule sets uncounted

Found by a model tester of sizes, with the case `audit-of-rule-sets-takes-gigabytes`.

**How it showed.** Six readers with one read-only token took a controller to 2,500 MiB. A page was over 100 MB.

**Cause.** Three functions each counted a record's lists: for a page's end and charge, for splitting a record, and for the history's queue. None counted the rules that went into or out of a set, so an entry of 19,900 details counted as 50. The queue left blocks and deadlines out too.

**Fix.** The record counts itself, in one file that all three use.

**Cost.** Such pages end sooner. The files' format is the same.

An entry is never divided between pages. It is [paid for before it is read](reads-did-unpaid-work.md).

**Test.** `TestEveryListOfAGroupsChangeCountsInItsRecordsDetails` finds the lists by reflection.
