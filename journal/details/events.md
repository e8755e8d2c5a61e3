# Events: details

These points are too fine for [the manual's page](../../docs/tenants/events.md).

Versions from before release 0.6.0 have only `changes`.
