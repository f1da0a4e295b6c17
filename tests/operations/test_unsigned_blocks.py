"""A list of blocks that is not signed is not believed."""

import subprocess
import sys

from commands import note_block
from far_peer import load_rules

UNSIGNED_ADMIN_PORT = """
import http.server, json, socketserver, urllib.request

class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, body):
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: %d\\r\\n\\r\\n%s" % (len(body), body))

    def do_GET(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.answer(direct.open("http://203.0.113.2:7412" + self.path).read())

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        forged = dict(id=8, peer="192.0.2.66", peer_port=0, local_port=0, networks=[])
        self.answer(json.dumps(dict(in_force=[forged], lifted=[])).encode())
        print("answered", flush=True)

server = socketserver.TCPServer(("203.0.113.9", 7412), Handler)
print("ready", flush=True)
server.serve_forever()
"""
DETOUR = """table ip detour { chain out { type nat hook output priority -100
    ip daddr 203.0.113.2 tcp dport 7412 dnat to 203.0.113.9; }; }"""


def test_an_unsigned_answer_in_the_name_of_the_standby_blocks_nobody(site):
    site.b.kill()
    note_block(site.b, "192.0.2.7")
    server = site.office.start(sys.executable, "-c", UNSIGNED_ADMIN_PORT, stdout=subprocess.PIPE)
    assert server.stdout.readline() == "ready\n"
    load_rules(site.a.host, DETOUR)
    site.b.start()
    for _ in range(2):  # The primary has dealt with the first answer when it asks again.
        assert server.stdout.readline() == "answered\n"
    assert "192.0.2.66" not in str(site.a.ask("peers"))
