"""What a run is staged on: the sandbox, hosts, programs, disks and networks."""
