# An interrupted update dropped a range from the state

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** A range was widened, and the apply got Ctrl-C as it waited for a host. Later applies failed with "the tenant has the range already", and a destroy left it.

**Cause.** A failed update keeps the old state. A range's id is its network, so the refresh looked only for the old one.

**Fix.** An update that may have been made notes the new network in the private state. The next load settles the change, and takes the new network if the old one is gone.

**Test.** `TestARangeIsFoundAfterAnInterruptedUpdate`.

**Cost.** None.
