#!/usr/bin/python3
"""sacked_messages_wait_behind_a_hole.py CHECKOUT [--control]: both gateways' processes are down for 14 s.

Long after both are back, new messages of peers with RFC 9260's timers are SACKed and not delivered. It shows by
chance. In the control they are down for 0.3 s."""
from kit import show

show.look_for(
    "in_sacked_lost",
    f"crash a b; start primary; wait {0.3 if show.CONTROL else 14}; start standby; until protected; wait 5",
    "associations=36",
    "rate=400",
    "patience=4",
    'profiles=("quick","stock")',
)
