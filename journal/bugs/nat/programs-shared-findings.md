# The gate's programs wrote over each other's findings

Found by a model's review of the code, and never released. No packet was seen to suffer.

**Cause.** Each CPU keeps the results of recent searches in its scratch area, and the programs of the gate and of the uplinks share one such area. Since calls to floating addresses, two of them search the fleet's store.
The builder put each one's table where that program first used it: at byte 1,256 for the gate's, and at 1,336 or 1,344 for an uplink's. The program for answers had variables up to byte 1,400.
A finding could therefore keep its name and its update, and get another value as its cell. Whether that happened depended on the slot of the fleet's store, which changes as the store grows.
The searches decide whether a host may call a floating pool, and whether a floating address reaches a port that the host keeps.

**Fix.** The tables are part of the state that every program lays out first, so they have one place. The builder panics if a persistent variable follows any other kind.

**Test.** `TestMistakesPanicWhileAssembling`. The old layout no longer assembles.
