# A fence that faced the wrong way, was passed by, or was gone

Review: B59. Found by an outside review. Status: mended.

**How it showed.** Beside an `ingress` qdisc the fence judged what came in, and was reported as on. A dead gateway's host answered ARP from another interface. A removed fence was no flaw. Peers waited for up to 10 s.

**Cause.** An `ingress` qdisc has one list of filters, and accepts one for either direction. Linux answers ARP for any of its addresses anywhere. Nothing looked after the start.

**Fix.** A filter that shows in both directions is removed again, and reported. A table `arp` drops replies for a service address on other interfaces. The fence and the rules are looked at every 0.1 and 1 s and put back, and a failure to is a flaw.

**Test.** `HostChanges.*` in `tests/kernel`.

**Cost.** One thread, and some thirty netlink requests a second. With an `ingress` qdisc and shadowing the gateway does not start, and says why. The rules are counted, and not compared.

**What failed.** Our first version opened libnftables anew for each look. That library ends the process if it has no descriptor, so a gateway at its limit died. One that is kept open grows with
every listing. So the look is now a plain netlink request: `HostChanges.ProcessThatHasRunOutOfDescriptorsGoesOn`.

Attacked: `nft flush table`, or the deletion of one rule, went unnoticed, because only the table was looked for. Mended: `HostChanges.RulesThatAreTakenOutOfTheirTableArePutBack`. A table that another program owns is reported: `test_doctor_and_the_verdict_name_rules_*`. The table `arp` [broke interfaces with alternative names](bug-arp-dropped-under-an-alternative-name.md).
