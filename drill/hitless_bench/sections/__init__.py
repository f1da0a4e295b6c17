"""What is measured. Each section is a function that takes the session and the number of the run."""

from . import acceptance, capacity, held, rated, stalls

SUBJECTS = ("pair", "first", "single", "baseline")

SPEED = {
    "capacity": capacity.measure,
    "overload": capacity.measure_overload,
    "shards": capacity.measure_shards,
    "cost": rated.measure_cost,
    "failover": rated.measure_failover,
    "hot": rated.measure_hot,
    "many": rated.measure_many,
}
SECTIONS = SPEED | {"stalls": stalls.measure, "held": held.measure, "acceptance": acceptance.measure}
