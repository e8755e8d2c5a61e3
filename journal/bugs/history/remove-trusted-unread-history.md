# `controller remove` trusted history that nobody had read

Found by a model tester of the operator's tools.

**How it showed.** A bit flipped in a sealed file of one of two controllers. `controller remove` of the other succeeded. The next `audit` found the damage, and there was no copy left to mend it from.

**Cause.** Frames are checked as they are read, and the removal asked only about known gaps.

**Fix.** The controller that serves a removal first checks every frame that it has. Damage becomes a gap, so the removal is refused until that is copied. The check goes on after a request has timed out, and serves the next one within five minutes.

At first it left out the file's last block, which a start does check, and damage there cost the whole file. Another model tester found that. Both now index such a file again from its records. A start cannot do that for a thinned file.
That at first trusted a file's last mark, and a third model tester saw a copied file that had lost its second half pass for whole: all its marks have its last version. The index's first posting must now follow its records too (`TestACopiedFileThatLostItsEndIsAGap`).

**Test.** `scrub_test.go` in `history`.

**Cost.** A removal reads up to 16 GiB, and may have to be repeated meanwhile. That of a stopped controller waits at most 2 s for it. `status` still knows nothing of damage until something reads the file.
