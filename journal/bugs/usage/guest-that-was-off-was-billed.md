# A VM whose start was held up was billed

Found by a model tester of backup and restore.

**How it showed.** A stopped VM waited for its rescue image, with no QEMU, and was billed for every second.

**Cause.** A new boot clears the host's last report, and any VM without one was taken to be still shutting down.

**Fix.** `VM.LastOff` keeps whether that report said that no guest runs.

**Test.** `TestAStartThatIsHeldUpHasNoHours` in `usage`.
