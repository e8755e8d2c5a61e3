# Lists dropped or repeated a renamed VM or group

A bug of 0.3.0 with no number. Found by a model tester of the clients.

**How it showed.** A VM that was renamed between two pages was on neither. Of 40 lists of 1,200 groups beside renames, 17 lacked one and 10 had it twice.

**Cause.** The cursor was a name.

**Fix.** The cursor also holds the version at which the list began. Each controller remembers a tenant's last 10,000 renames of each kind, and orders later pages by the names of that version. If it lacks some, it answers `conflict`.

**Test.** `renames_test.go` in `api`.

**Cost.** Memory for those renames. A list fails, where it went on, at a controller that has loaded a snapshot newer than its first page. No stored format changes.

Rejected: lists in the order of ids, which would scramble every page that people read.
