"""The backlog after an outage."""
from lib import workload

workload("outage-backlog")
