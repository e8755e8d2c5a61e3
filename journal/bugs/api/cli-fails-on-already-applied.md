# A command fails though its retry learns that it took effect

Found by reading the command line's retries.

**How it showed.** The answer to `host remove` was lost. The retry got `already_applied`, and the command exited with 1, though the host was removed.

**Cause.** Only `tenant delete` took that code for a success.

**Fix.** Every command that waits for a change does, and waits for that version and its VMs. So do `host remove`, `image remove`, `controller remove` and `token revoke`.

**Tests.** `TestARemovalWhoseAnswerIsLostSucceeds`, `TestAWriteThatWasAppliedEarlierIsWaitedFor`.

**Cost.** A create whose answer is gone succeeds with no ids, and says so on standard error.

**Left as it is.** `token create` fails, since it has no secret to give. `tenant create`, `tenant quota` and the actions on a host get that code only once their tenant or host is gone, and fail with its message. `api` passes on what it gets.
