"""The workload format, and the schedules that are drawn from it."""
