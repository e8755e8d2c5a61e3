# A restore that broke off cannot be run again

A lead under Data, from a model tester.

**How it showed.** After a kill or a full disk, the next `restore` found `data/` not empty.

**Cause.** Nothing told its own leftovers from a controller's data.

**Fix.** It first checks that `data/` and `history/` are empty, and leaves the file `restoring` until it has finished. Only a folder with that file is cleared.

**Tests.** `TestARestoreThatBrokeOffCanBeRunAgain`.

**Cost.** A folder that holds another cluster's `history/` is now refused too.
