# A read-only token read what was typed at a serial console

The review of what 0.4.0 had weakened found it, as a sentence in the manual. Whatever a guest echoes in a session, such as a command with a password or a file that is printed, goes into the console's log, and any read-only token could fetch that.

The log was open to such tokens from the time when it held only a guest's boot messages. Sessions came later, and the route was not looked at again.

Leaving sessions' output out of the log was rejected. A program that was started in a session goes on printing after it, and the logs that 0.4.0 wrote do not say which part is which.
So the log now needs the same rights as a session or an export, and the web console offers it only to tokens that have those. The cost is that a dashboard's token no longer reads boot messages.

`TestAReadOnlyTokenChangesNothing` tries every route, and fails without the fix.
