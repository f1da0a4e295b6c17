#!/usr/bin/python3
"""Sends every message back exactly once, and keeps a count that outlives this process in the checkpoint.

PYTHONPATH=build/lib examples/echo.py APPLICATION KEY_FILE ENDPOINT...
"""

import contextlib
import dataclasses
import sys

import hitless


def serve(client: hitless.Client) -> None:
    echoed = 0
    streams = {}  # a peer may take fewer than it sends on
    while True:
        echoes = []
        for event in client.receive():
            match event:
                case hitless.Message():
                    echoes.append(dataclasses.replace(event, stream=event.stream % streams[event.association]))
                case hitless.Up():
                    streams[event.association] = event.outbound_streams
                case hitless.Down():
                    streams.pop(event.association, None)
                case hitless.Resumed():
                    echoed = int(event.checkpoint or b"0")
                    streams = {up.association: up.outbound_streams for up in event.associations}
                    print(f"serving, with {len(streams)} associations up and {echoed} messages echoed", flush=True)
                case hitless.Refused():
                    print(f"{event.endpoint}: {event.reason}", file=sys.stderr)
        echoed += len(echoes)
        # If a twin has taken over, it does this batch instead, and we start again from Resumed.
        with contextlib.suppress(hitless.NotOwner):
            client.commit(echoes, checkpoint=b"%d" % echoed, timeout=None)


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    application, key_file, *endpoints = sys.argv[1:]
    with hitless.Client(application, endpoints, key_file=key_file, auto_commit=False) as client:
        serve(client)


if __name__ == "__main__":
    main()
