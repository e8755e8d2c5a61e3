# A start destroys what follows damage in the open history file

Found by reading the fixes of the history.

**How it showed.** One bit was flipped in the open file of a stopped controller. The start cut the file off there and logged nothing. Good records after it, which the log no longer had, were erased. The gap was named, and filled if another controller had them.

**Cause.** Any frame that could not be read was taken for a torn write.

**Fix.** What is cut off is first copied to `*.from-OFFSET.damaged`, and that is logged.

**Tests.** `TestDamageInTheOpenFileDestroysNothingAfterIt`, `TestAnEndThatCannotBeCopiedCostsNothingBeforeIt`.

**Cost.** A torn write also leaves such a file.

**Limits.** As with a sealed file, the kept records are not served: with no other controller they stay a gap. Reading on past damage means guessing where a frame begins, and a tenant's text could imitate one.
If the copy fails, as on a full disk, the end is cut off all the same: `TestKnownOnAFullDiskAStartErasesWhatFollowsDamage`.

**What failed.** Setting the whole file aside when the copy fails. A model tester of the store showed that one bad bit near its end then cost every sound entry before it.
