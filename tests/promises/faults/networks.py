"""Faults of cables, ports and switches."""


from rig import sh


class Networks:
    def cut(self, node, nets, way="both", length="0.05-2"):
        ports = self.ports(node, nets)
        sets = dict(mute=ports if way != "rx" else (), deaf=ports if way != "tx" else ())
        self.site.cut(**sets)
        self.lasts(length)
        self.site.cut(**sets, verb="delete")

    def cuts(self, node, length):
        """Any of the ways in which one machine's networks can be cut, each in either direction or both."""
        ports = self.ports(node, "all")
        ways = self.rng.randrange(1, 4 ** len(ports))
        sets = self.entry["cuts"] = {
            what: [p for i, p in enumerate(ports) if ways >> (shift + i) & 1]
            for what, shift in (("mute", 0), ("deaf", len(ports)))
        }
        self.site.cut(**sets)
        self.lasts(length)
        self.site.cut(**sets, verb="delete")

    def apart(self, length, *pairs):
        """Each pair of ports, as "primary-mgmt/arbiter-mgmt", cannot reach each other. The switch passes all else."""
        ends = [["-".join(self.nodes.get(w, w) for w in port.split("-")) for port in pair.split("/")] for pair in pairs]
        self.site.rules(*(f'iifname "{x}" oifname "{y}" drop' for a, b in ends for x, y in ((a, b), (b, a))))
        self.lasts(length)
        self.site.rules()

    def unplug(self, node, nets, length="0.05-2"):
        """With loss of carrier. The link is one cable, so both its ends lose it."""
        ports = self.ports(node, nets)
        ports += [f"{self.site.mate(node)}-link"] if f"{node}-link" in ports else []
        self.site.carrier(ports, "down")
        self.lasts(length)
        self.site.carrier(ports, "up")

    def new_card(self, node, net, length="0.5"):
        """The interface goes, and comes back under its name with another index and MAC, as when a card or a VLAN is made anew."""
        sh(f"ip link del {node}-{net}")
        self.lasts(length)
        self.site.make_cards(node, [net], self.rng.randrange(1, 256))

    def new_peer_mac(self):
        """As when a router fails over: every peer announces another MAC."""
        for i in range(1, self.site.s.peers + 1):
            sh(
                f"ip netns exec prm-peer{i} sh -ec 'sysctl net.ipv4.conf.eth0.arp_notify=1; ip link set eth0 address 02:01:00:00:{self.rng.randrange(256):02x}:{i:02x}'"
            )

    def firewall(self, node, hook, length):
        """An operator's slip on one machine: a chain whose policy is drop, as after `iptables -F` under `-P INPUT DROP`."""
        nft = f"ip netns exec prm-{node} nft"
        sh(f"{nft} 'add table inet slip; add chain inet slip c {{ type filter hook {hook} priority 0; policy drop; }}'")
        self.lasts(length)
        sh(f"{nft} delete table inet slip")

    def peer_path(self, way, length, *then):
        """Multihomed peers lose their first address."""
        self.site.rules(*(f"ip {end} 10.1.1.0/24 drop" for end in (["daddr", "saddr"] if way == "both" else ["daddr"])))
        self.lasts(length)
        self.then(*then)
        self.site.rules()

    def lose_network(self, which, length, *then):
        """A whole signaling network fails: the "first" or the "second"."""
        trunk = ["trunk" if which == "first" else "trunk2"]
        self.site.cut(trunk, trunk)
        self.lasts(length)
        self.then(*then)
        self.site.cut(trunk, trunk, "delete")

    def lossy_link(self, percent, length, *then):
        self.site.rules(
            f'iifname {{ "a-link", "b-link" }} numgen random mod 10000 < {round(float(percent) * 100)} drop'
        )
        self.lasts(length)
        self.entry["protected_before_second"] = self.site.protected()
        if then:
            self.double_if_unprotected()
        self.then(*then)
        self.site.rules()

    def link_rate(self, mbit):
        self.site.shape_link("ab", mbit)

    def sever(self, node, nets, way="both", verb="add"):
        ports = self.ports(node, nets)
        self.site.cut(mute=ports if way != "rx" else (), deaf=ports if way != "tx" else (), verb=verb)

    def mend(self, node, nets, way="both"):
        self.sever(node, nets, way, "delete")

    def spoil(self, node, net, how, amount, way="both"):
        """That port loses this percentage of its frames ("loses"), those above this size ("mtu"), or has a byte changed in some ("corrupts")."""
        chance = f"numgen random mod 10000 < {round(float(amount) * 100)}"
        rule = {
            "loses": f"ether type ip {chance} drop",
            "mtu": f"meta length > {amount} drop",
            "mtu-of-one": f"meta length > {amount} ip saddr 10.1.1.1 drop",  # only the first peer's
            "corrupts": f"ip length > 100 {chance} @th,560,8 set 0x55",
        }[how]
        self.site.rules(
            *(
                f'{end} "{node}-{net}" {rule}'
                for end, without in (("iifname", "rx"), ("oifname", "tx"))
                if way != without
            )
        )

    def unspoil(self):
        self.site.rules()

    def lose_address(self):
        """Multihomed peers lose their first address, until `unspoil`."""
        self.site.rules("ip daddr 10.1.1.0/24 drop", "ip saddr 10.1.1.0/24 drop")
