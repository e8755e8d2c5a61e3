# A port changed tenants while its peer still sent fragments

Suspected by a model's reading of the gate, and then shown on both filters.

**How it showed.** A peer sent only fragmented answers. Three minutes after the flow's last whole packet, another tenant had its port.

**Cause.** The gate refused a first fragment before it noted that the peer had been heard.

**Fix.** It notes the time first.

**Cost.** Such a flow holds its port for as long as any other whose peer goes on sending.

**Test.** `APeersFragmentsKeepItsPort`, in the suite of both filters.
