# A start whose move failed booted on the host in maintenance

Found by a model tester of moves.

**How it showed.** A tenant started a stopped VM that was being moved off such a host. The target was cordoned, and the VM booted where it was.

**Cause.** The end of a transfer let any guest run that was wanted on.

**Fix.** The transfer remembers that it holds a start back. If it fails during the maintenance, the start fails and the VM stays stopped. A move that replaces it holds the start back too. A guest that the move itself had shut down still starts again, since the drain has then failed.

**Test.** `TestAStartNeverFallsBackOnAHostInMaintenance` in `state`.
