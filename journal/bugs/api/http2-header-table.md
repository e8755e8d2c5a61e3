# Two requests on a new HTTP/2 connection broke it

[Bug 51](../../bug-numbers.md). Found by a model tester of the code against its libraries.

**How it showed.** `vm quarantine` of two addresses over a link of 40 ms, or `curl --parallel`, failed with `COMPRESSION_ERROR`.

**Cause.** The server asked for a header table of one byte, and decoded with that size from the first frame. A client uses 4,096 bytes until it has seen the server's settings.

**Fix.** The decoder keeps the default table.

**Test.** `TestRequestsMayLeaveBeforeTheServersSettingsArrive`.

**Cost.** Up to 4 KiB for each connection, and the upkeep of its table. Not measured.
