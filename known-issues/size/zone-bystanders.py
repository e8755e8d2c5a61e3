"""A change that meets no faulty host is late, soon after a zone's leases are lost. It shows in some runs."""
from lib import workload

workload("zone-rows", "--real-hosts", "3950", "--seed", "7501")
