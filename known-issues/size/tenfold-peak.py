"""At ten times Kestrel's peak on one machine, some changes are refused and some are late. It shows in most runs."""
from lib import workload

workload("kestrel-peak", "--rate", "20000", "--duration", "15s", "--real-hosts", "500", "--seed", "82401")
