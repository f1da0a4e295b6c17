"""The players' own running counts. They steer the drill and feed its display; the judge never sees them."""

import collections
from typing import NamedTuple


class Tally(NamedTuple):
    up: int  # Associations, as the peers see them.
    up_at_application: int
    playing: int
    queued: int
    inbound_sent: int
    inbound_received: int
    outbound_sent: int
    outbound_received: int
    failed_sends: int
    lost_associations: int

    @property
    def waiting(self):
        sent, received = self.inbound_sent + self.outbound_sent, self.inbound_received + self.outbound_received
        return self.queued + max(0, sent - received - self.failed_sends)

    @property
    def balanced(self):
        unaccounted = self.outbound_sent - self.outbound_received - self.failed_sends
        return not self.playing and not self.queued and self.inbound_sent == self.inbound_received and unaccounted == 0


def _add_up(players):
    counts = collections.Counter()
    for player in players:
        counts.update(player.status)
    return counts


def take(peers, applications):
    far, near = _add_up(peers), _add_up(applications)
    return Tally(
        up=far["up"],
        up_at_application=near["up"],
        playing=far["playing"] + near["playing"],
        queued=far["queued"] + near["queued"],
        inbound_sent=far["sent"],
        inbound_received=near["received"],
        outbound_sent=near["sent"],
        outbound_received=far["received"],
        failed_sends=near["send_failed"],
        lost_associations=far["lost"],
    )
