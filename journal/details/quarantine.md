# Quarantine and suspension: details

These points are too fine for [the manual's page](../../docs/tenants/quarantine.md).

Suspending and resuming are each one change, however many VMs the tenant has. Beyond the first 500 VMs, the controllers stop or start them in batches, at up to 10,000 a second, so that other tenants' changes pass in between. The command waits for those too.

Terraform warns of the VMs that a suspension has stopped, and any change that it applies for the tenant is refused.

`tenant delete --with-vms` works in the same batches. A tenant of over 500 VMs is suspended and loses its tokens at once. It stays in the list, and takes no change, until its last VM is gone.
The controllers finish that by themselves, and it cannot be called off.
