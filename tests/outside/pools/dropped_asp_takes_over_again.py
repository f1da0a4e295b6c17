#!/usr/bin/python3
"""An ASP's program hangs. The STP drops it 12 s later, and the standby ASP of the override AS becomes active.

The proxy then replays the hung ASP's ASP Active, which takes the traffic back, and so on without end.
--control: the STP drops it after 2 s each time, so that the third close is believed.
"""
import time

from ends import M3UA, code_of, m3ua_data
from lab import ONE, PEER, activate, main

# RFC 4666, 4.3.4.3 and 4.3.4.6: the last ASP to become active has an override AS, and a silent one is unavailable.
STP = """
active, heard, beat = [], {}, [0]
def as_stp(name, data, *how):
    heard[name] = time.monotonic()
    if code_of(data) == 0x0401 and name != 3003:
        active[:] = [name]
    if code_of(data) == 0x0101 and active:
        self.send(active[0], data, *how)
    self.as_m3ua(name, data, *how)
def watch():
    if time.monotonic() > beat[0]:
        beat[0] = time.monotonic() + 0.2
        for name in list(heard):
            self.send(name, m3ua(0x0303), M3UA)
            if time.monotonic() > heard[name] + PATIENCE:
                del heard[name]
                self.note("dropped", self.links[name])
                self.close(name, aborts=True)
                self.send(3002, m3ua(0x0001, parameter(13, word(0x10004))), M3UA)
    return True
self.as_stp, self.role = as_stp, "stp"
self.timers.append(watch)
"""
# Told that its AS is pending, it becomes active.
STANDBY = """
def as_standby(name, data, *how):
    if code_of(data) == 0x0001:
        due = time.monotonic() + DELAY
        self.timers.append(lambda: time.monotonic() < due or self.send(name, m3ua(0x0401, parameter(6, word(1))), M3UA))
    self.as_m3ua(name, data, *how)
self.as_standby, self.role = as_standby, "standby"
self.send(3002, m3ua(0x0301), M3UA)
"""


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    stp = guests[ONE].end()
    stp.listen(ONE, 2905, "m3ua")
    lab.pair(2905, backends=(ONE,))
    stp.run(f"PATIENCE = {2 if control else 12}" + STP)
    hung, standby, source = (guests[PEER].end() for _ in range(3))
    for end, port in ((hung, 3001), (source, 3003)):
        end.set(role="m3ua")
        end.dial(PEER, port, 2905)
        assert activate(end, port, 1)
    standby.dial(PEER, 3002, 2905)
    standby.run("DELAY = 0" + STANDBY)
    time.sleep(1)
    hung.set(answers=False)
    time.sleep(20)
    for number in range(300):
        source.send(3003, m3ua_data(1, 3, 1, number), M3UA, 1)
        time.sleep(0.1)
    time.sleep(1)
    data = {end: sum(code_of(each.data) == 0x0101 for each in end.events("got")) for end in (hung, standby)}
    drops = len(stp.events("dropped", 3001))
    assert drops and not stp.events("dropped", 3002) and not stp.events("dropped", 3003)
    print(f"The STP has dropped the hung ASP {drops} times. Its association has ended: {bool(hung.events('down'))}.")
    print(f"Of 300 DATA sent after the first drop, the standby has {data[standby]}, and the hung ASP {data[hung]}.")
    print(len(lab.export()[1]), "are listed.")
    return data[hung] > 0 or not hung.events("down")


main(play)
