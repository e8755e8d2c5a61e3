# A disk's read error was reported as a fault of the network

Found by a model tester of guests, with a failing loop device.

**How it showed.** A cold move tried for 45 s, with its guest off, and then said that the target got nothing from the source's port. No log named the error.

**Cause.** A sender that had begun could only cut its stream, as a broken link does.

**Fix.** A frame now carries the error, and ends the move at once. An export has no frames, so its host logs the cause.

**Test.** `TestASourceThatCannotReadItsDiskSaysSo`.
