#!/usr/bin/python3
"""Answers each message with its number within its association, as text.

PYTHONPATH=build/lib examples/count.py APPLICATION KEY_FILE ENDPOINT...

The count is kept in that association's checkpoint, and one commit consumes a batch of messages, sends the answers and
stores the counts. So start as many of these workers as you like, and kill any at any time: no peer sees a number twice,
or misses one.
"""

import collections
import contextlib
import struct
import sys

import hitless

COUNT = struct.Struct("=Q")  # As count.c has it, so that the two can work side by side.
PATIENCE_S = 4  # A peer that acknowledges nothing for this long has stopped reading.


def commit(client, progress, answers):
    while True:
        try:
            return client.commit_progress(progress, answers, timeout=0.1)
        except hitless.QueueFull as full:
            if full.stalled >= PATIENCE_S:  # It must not hold up the others for ever.
                with contextlib.suppress(hitless.NoAssociation, hitless.QueueFull):
                    client.abort(full.association)


def read_spool(client):
    """Its associations are gone, so nobody can be answered. A real application would store each message by name."""
    messages = 0
    with contextlib.suppress(hitless.NoSpool, hitless.NotOwner):  # It will be announced again.
        with contextlib.suppress(hitless.SpoolDamaged):
            while events := client.read_spool():
                messages += sum(isinstance(event, hitless.Message) for event in events)
        print(f"{messages} messages of a spool were not answered", file=sys.stderr)
        client.release_spool()


def serve(client: hitless.Client) -> None:
    counts = collections.Counter()
    while True:
        through, answers = {}, []
        for event in client.receive():
            match event:
                case hitless.Resumed():  # What was not committed is void, so all state comes from the checkpoints.
                    counts, through = collections.Counter(), {}
                    for up in event.associations:
                        [counts[up.association]] = COUNT.unpack(up.checkpoint or COUNT.pack(0))
                    print(f"one of {event.workers} workers, with {len(counts)} associations", flush=True)
                case hitless.Message():
                    counts[event.association] += 1
                    answers.append(hitless.Message(event.association, b"%d" % counts[event.association]))
                    through[event.association] = event.sequence
                case hitless.Up() | hitless.PathChanged():
                    through[event.association] = event.sequence
                case hitless.SendFailed():
                    through[event.message.association] = event.sequence
                case hitless.Down():
                    through[event.association] = event.sequence
                    del counts[event.association]
                case hitless.Spooled():
                    read_spool(client)
                case hitless.Refused():
                    print(f"{event.endpoint}: {event.reason}", file=sys.stderr)
                case hitless.Reachability(reachable=False):
                    print(f"no gateway can be reached: {event.reason}", file=sys.stderr)
        progress = [hitless.Progress(each, sequence, COUNT.pack(counts[each])) for each, sequence in through.items()]
        # If the workers have changed, the batch comes again, to this worker or to others.
        with contextlib.suppress(hitless.NotOwner):
            commit(client, progress, answers)


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    application, key_file, *endpoints = sys.argv[1:]
    with hitless.Client(application, endpoints, key_file=key_file, worker=True) as client:
        serve(client)


if __name__ == "__main__":
    main()
