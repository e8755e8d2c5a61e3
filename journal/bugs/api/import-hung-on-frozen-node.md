# An import did not end if its agent or its controller froze

Found by a test of 9538fb6a that paused each in the middle of an upload.

**How it showed.** `disk import` still waited after 170 s, and would have for 24 hours.

**Cause.** The controller bounded only its reads from the client, and the client's upload had no watchdog. A frozen process's kernel keeps its connections alive.

**Fix.** The controller ends an upload once its host has certainly lost its lease, or has taken nothing for a minute. The client ends one that has stood still for 30 s more than an attempt may take, if its controller shows no sign of life.

**Cost.** A timer for each write of up to 128 KiB.

**Tests.** `TestAnImportEndsOnceItsFrozenHostIsDown` and `TestAnUploadLastsForAsLongAsItsControllerLives`.
