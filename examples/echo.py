#!/usr/bin/python3
"""Sends every message back exactly once, and keeps a count that outlives this process in the checkpoint.

PYTHONPATH=build/lib examples/echo.py APPLICATION KEY_FILE ENDPOINT...

It never waits for one peer. The echoes for a peer that has stopped reading wait in this process, and the checkpoint
lists such peers. If the process dies, its successor aborts them, so that none misses a message without knowing.
"""

import collections
import contextlib
import sys

import hitless

MOST_WAITING_BYTES = 256 << 20
MOST_WAITING_PEERS = 3000  # The checkpoint has room for their ids.


class Backlog:
    """The echoes that their associations have had no room for."""

    def __init__(self):
        self.queues = {}
        self._bytes = collections.Counter()

    def take_from(self, echoes):
        """Returns those that need not wait."""
        for echo in echoes:
            if echo.association in self.queues:
                self.queues[echo.association].append(echo)
                self._bytes[echo.association] += cost_of(echo)
        return [echo for echo in echoes if echo.association not in self.queues]

    def send_what_fits(self, client):
        for association, queue in list(self.queues.items()):
            with contextlib.suppress(hitless.QueueFull):
                while queue:
                    with contextlib.suppress(hitless.NoAssociation):
                        client.send(queue[0])
                    self._bytes[association] -= cost_of(queue.popleft())
                del self.queues[association], self._bytes[association]

    def limit(self, client):
        """Gives up on the peers that are furthest behind, if there is too much."""
        while self._bytes.total() > MOST_WAITING_BYTES or len(self.queues) > MOST_WAITING_PEERS:
            [(worst, _)] = self._bytes.most_common(1)
            abort(client, worst)
            del self.queues[worst], self._bytes[worst]


def cost_of(echo):
    return 200 + len(echo.payload)


def abort(client, association):
    with contextlib.suppress(hitless.NoAssociation):
        client.abort(association)


def commit(client, echoes, echoed, backlog):
    """The messages are consumed and their echoes accepted in one step."""
    timeout = 0
    while True:
        try:
            echoes = backlog.take_from(echoes)
            backlog.limit(client)
            return client.commit(echoes, b" ".join(b"%d" % each for each in (echoed, *backlog.queues)), timeout)
        except hitless.QueueFull as full:
            if full.association:
                backlog.queues[full.association] = collections.deque()
            timeout = 0 if full.association else 0.01  # The library as a whole is worth waiting for.


def read_spool(client):
    """Its associations are gone, so nothing can be echoed. A real application would store each message by its name."""
    messages = 0
    with contextlib.suppress(hitless.NoSpool, hitless.NotOwner):  # It will be announced again.
        with contextlib.suppress(hitless.SpoolDamaged):
            while events := client.read_spool():
                messages += sum(isinstance(event, hitless.Message) for event in events)
        print(f"{messages} messages of a spool were not echoed", file=sys.stderr)
        client.release_spool()


def serve(client: hitless.Client) -> None:
    echoed = 0
    streams = {}  # a peer may take fewer than it sends on
    backlog = Backlog()
    while True:
        echoes, abandoned = [], []
        for event in client.receive():
            match event:
                case hitless.Message():
                    event.stream %= streams[event.association]
                    echoes.append(event)
                case hitless.Up():
                    streams[event.association] = event.outbound_streams
                case hitless.Down():
                    streams.pop(event.association, None)
                case hitless.Resumed():
                    echoed, *abandoned = map(int, (event.checkpoint or b"0").split())
                    streams = {up.association: up.outbound_streams for up in event.associations}
                    backlog = Backlog()
                    print(f"serving, with {len(streams)} associations up and {echoed} messages echoed", flush=True)
                case hitless.Spooled():
                    read_spool(client)
                case hitless.SpoolWaits():
                    print(event.reason, file=sys.stderr)
                case hitless.Refused():
                    print(f"{event.endpoint}: {event.reason}", file=sys.stderr)
                case hitless.Reachability(reachable=True):
                    print("the gateway can be reached again", file=sys.stderr)
                case hitless.Reachability():
                    print(f"no gateway can be reached: {event.reason}", file=sys.stderr)
        echoed += len(echoes)
        # If a twin has taken over, it does this batch instead, and we start again from Resumed.
        with contextlib.suppress(hitless.NotOwner):
            for association in abandoned:
                abort(client, association)
            backlog.send_what_fits(client)
            commit(client, echoes, echoed, backlog)


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    application, key_file, *endpoints = sys.argv[1:]
    with hitless.Client(application, endpoints, key_file=key_file, auto_commit=False) as client:
        serve(client)


if __name__ == "__main__":
    main()
