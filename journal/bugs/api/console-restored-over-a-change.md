# The console restored over a disk that had changed

Found by a model tester of the clients.

**How it showed.** A colleague renamed a VM and imported a disk into it while the Restore form was open. The restore erased that disk. Stop and Reboot heeded no change either.

**Cause.** The three routes that replace a disk refused `If-Match`, and the forms for power sent none.

**Fix.** Those routes take the VM's etag, and the four forms send it.

**Cost.** The forms for power read the VM when they open.

**Test.** `TestNoDiskIsReplacedUnderAStaleETag` in `api`, and `TestNoPowerIsCutOnAVMThatHasChanged` in Chromium.
