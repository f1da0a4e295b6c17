#!/usr/bin/python3
"""steering.md: an EVPN fabric's duplicate detection "must allow ten moves in three minutes". This counts how often a's
address changes its MAC, by the ARP packets that a host on the segment sees. No machine fails.

A peer opens its first association with each of eight listeners, 4 s apart. With --control all go to one listener.
With the argument `loss` there is one listener with a floating address, and a router beyond the pair loses 30% of the
peers' packets for a minute. Its --control loses none."""
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from lab import A, CONTROL, PORT, Pair, Scripted, float_first_listener, listener, main, wait  # noqa: E402

PORTS = range(3001, 3009)
LOSS = "table ip l { chain f { type filter hook forward priority 0; iifname far0 numgen random mod 100 < 30 drop; }; }"


def count_moves(pair, host):
    sniffer, moves, began = pair.socket(host, socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x806)), [], time.time()

    def sniff():
        holder = bytes.fromhex(pair.run("a", "cat /sys/class/net/peers0/address").replace(":", ""))
        while frame := sniffer.recv(100):
            if frame[28:32] == socket.inet_aton(A) and frame[22:28] != holder:
                holder = frame[22:28]
                moves.append(round(time.time() - began, 1))

    threading.Thread(target=sniff, daemon=True).start()
    return moves


def check():
    is_lossy = "loss" in sys.argv
    options = {"prepare": float_first_listener} if is_lossy else {"extra": "".join(map(listener, PORTS))}
    with Pair(**options) as pair:
        pair.behind_router("p", "q", "r")
        peers = [Scripted(pair, who, f"10.8.0.{10 + n}", port=1000 + n).chatter(0.2) for n, who in enumerate("pqr")]
        assert wait(pair.protected, 15), pair.verdict()
        time.sleep(2)
        moves = count_moves(pair, "router")
        if is_lossy:
            CONTROL or pair.nft("router", LOSS)
            pair.watch(60)
        for port in () if is_lossy else PORTS:
            peers.append(Scripted(pair, "p", "10.8.0.10", port=port, dport=PORT if CONTROL else port).chatter(0.5))
            pair.watch(4)
        print(f"  {A} moved {len(moves)} times, at {moves} s;", pair.verdict())
        return len(moves) <= 10


main(check)
