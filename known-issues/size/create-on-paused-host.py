"""A create is placed on a host that has just been paused, while others are cut off or rebooting, and breaks Bounded wait."""
from lib import workload

workload("every-host-fault", "--hosts", "240")
