# Mutants of the preview survived its property test

Found by a model that altered the preview's code by hand. The mutant that first survived was not recorded, so 13 were written anew, and six of those survived.

**How it showed.** `TestAChangeDoesOnlyWhatItsPreviewShowed` still passed if a preview ignored what a VM's other groups allow, or took those from the wrong side. So it did if it left out a new group as a quarantine ended, missed a swap of floating addresses, gave a peer its former name, or omitted a line's `from`.

**Cause.** Among thirty kinds of edit, two VMs were seldom in overlapping groups, and the edits that matter seldom met in one change. The checker never compared `from`, and saw a new group only through its members.

**Fix.** Five more seeds each draw from a few kinds of edit, and can rename a group and replace its rules in one. The checker has both checks. It also allows that a line of what closes has its group's present name, which no earlier draw had met. The six are now caught, as are six more that were tried afterwards.

**Cost.** The test has nine seeds, where it had four.
