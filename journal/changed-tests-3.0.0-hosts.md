# Changed tests of 3.0.0: hosts and fleets

| test | what it demanded | what it demands now | why that is as strict |
| --- | --- | --- | --- |
| Every test that starts etcd, in `tests/arbiter` and `tests/operations` | Its checks, against an etcd with `--bcrypt-cost 4`. | The same, against etcd's default cost. | Only the server is slower. |
