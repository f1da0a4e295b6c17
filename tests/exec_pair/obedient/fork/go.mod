module fork.invalid/sctp

go 1.19
