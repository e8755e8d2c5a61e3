# A half-closed connection was not listed, and `owner` denied its port

Found by a model tester of release 0.4.0, with real sockets.

**How it showed.** A VM shut down its sending side, and waited 45 s for the answer. `vm flows` showed no connection, and `owner` said that no VM had the port.

**Cause.** A record had one state for any FIN or reset, and such records are hidden after 10 s of silence.

**Fix.** Both filters keep which end has sent a FIN. A connection counts as closed only after both have, or after a reset. No verdict depends on the new states.

**Test.** `HalfClosedConnectionsAreListed`, for both filters.

**Cost.** The kernel's records have two more states, in the same format. A connection that was half closed before the upgrade stays hidden while it is silent.
