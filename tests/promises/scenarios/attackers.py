"""Those who should not be there."""

from .common import Scenario, either


SCENARIOS = {
    "impostor": Scenario(either("impostor *; wait 1", "impostor *; look; power primary"), seconds=0),
    "hostile": Scenario(
        [
            f"hostile 4 {f}"
            for f in ("", "power primary", "switchover", "kill primary", "pause primary 0.3", "power standby")
        ],
        seconds=0,
    ),
    "intruder": Scenario(["intrude primary", "switchover; look; intrude primary"], seconds=0, other_application=True),
    "strangers": Scenario(
        [
            f"stranger {name} standby; wait 3; unmoved; expect protected; off standby; wait 3; unmoved alone; expect unprotected; on standby; stranger_leaves"
            for name in ("site", "other")
        ]
        + ["stranger site primary; wait 2; power primary; until protected; stranger_leaves"],
        seconds=0,
    ),
}
