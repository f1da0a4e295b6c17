"""The drill: runs a workload on real processes in network namespaces, and has the record judged."""
