"""The command line."""

import argparse
import os
import tomllib
from pathlib import Path

from .players import rogues
from .site import middleboxes
from .site.sandbox import PRIVATE_MOUNT
from .workload import schema

_CORES_PER_MACHINE = 6
_MISDEEDS = (*rogues.AS_PEER, *rogues.AS_STRANGER)
_EPILOG = """Exits with 0 if the workload's expectations hold, with 1 if they do not, and with 2 for a bad file or a
machine that cannot offer the load. drill/README.md says more."""


def parse(arguments):
    parser = argparse.ArgumentParser(
        prog="hitless-drill",
        description="Runs a workload on real processes, injects its faults and judges the record.",
        epilog=_EPILOG,
    )
    _add_workload_and_reports(parser.add_argument)
    _add_subject(parser.add_argument_group("what to test"))
    _add_modes(parser.add_argument_group("other kinds of run, for which FILE is optional"))
    _add_separate_machines(parser.add_argument_group("on separate machines"))
    parser.set_defaults(subject="pair")
    options = parser.parse_args(arguments)
    _check_combinations(options, parser.error)
    if options.cores is None:
        roomy = len(os.sched_getaffinity(0)) >= 4 * _CORES_PER_MACHINE
        options.cores = _CORES_PER_MACHINE if roomy and options.scale == 1 and not options.fleet else 0
    if options.cards and not options.cores:
        parser.error("--cards needs --cores")
    return options


def _add_workload_and_reports(add):
    add("file", nargs="?", metavar="FILE", help="the workload")
    add("--seed", type=_checked(int, schema.integer(0, 2**63 - 1)), metavar="N", help="in place of the file's")
    add("--scale", type=_scale, default=1.0, metavar="F", help="multiplies peers, associations and rates; or `auto`")
    add("--json", type=_output, metavar="OUT", help="writes the report for programs")
    add("--html", type=_output, metavar="OUT", help="writes the report for people")
    add("--pcap", type=_output, metavar="OUT", help="writes the peers' network for Wireshark")
    add("--keep", type=_output, metavar="DIR", help="keeps records, logs and configuration in a new or empty folder")
    add("--status", type=_output, metavar="OUT", help="writes the primary's own status, as a line of JSON a second")
    add("--rogue", type=_misdeeds, metavar="WHAT,...", help=f"adds a host that misbehaves: {', '.join(_MISDEEDS)}")
    add("--rogue-mbit-s", type=_checked(float, schema.positive), default=100, metavar="N", help="towards each machine")
    add("--middlebox", choices=middleboxes.KINDS, help="puts a NAT or a firewall between the peers and the gateways")
    add("--ipv6", action="store_true", help="puts the peers' network on IPv6")


def _add_subject(group):
    kind = group.add_mutually_exclusive_group().add_argument
    kind("--single", dest="subject", action="store_const", const="single", help="one gateway with no standby")
    kind("--baseline", dest="subject", action="store_const", const="baseline", help="a plain usrsctp endpoint")
    add = group.add_argument
    add("--arbiter", choices=("embedded", "etcd"), default="embedded", help="etcd has three members and TLS")
    add("--bin", type=Path, metavar="DIR", help="takes `hitless` and the application from another build")
    add("--cores", type=_checked(int, schema.integer(0, 1024)), metavar="N", help="reserves so many for each machine")
    add("--cards", action="store_true", help="has each machine pay for its own packets only; needs --cores")
    add(
        "--poll-us",
        type=_checked(int, schema.integer(1, 10**4)),
        default=125,
        metavar="N",
        help="between a card's polls",
    )
    add("--lean", type=_checked(int, schema.integer(0, 10**6)), metavar="N", help="all peers but N are cheap ones")
    add("--exec", dest="through_exec", action="store_true", help="the application is a socket program, under exec")
    add("--via-standby", action="store_true", help="has the peers dial machine B, which forwards their packets")
    add("--reclaim", action="store_true", help="has a machine that returns take its side back from a spare")
    add("--set", type=_override, action="append", default=[], metavar="KEY=VALUE", help="a key of its configuration")


def _add_modes(group):
    mode = group.add_mutually_exclusive_group().add_argument
    mode("--soak", type=_checked(float, schema.positive), metavar="MINUTES", help="draws faults at random")
    mode("--upgrade-from", type=Path, metavar="DIR", help="rolls from the build in DIR to this one")
    mode("--fleet", type=_checked(int, schema.integer(2, 900)), metavar="PAIRS", help="many pairs on one etcd")
    mode("--hold", action="store_true", help="leaves a pair with an echo running, to try by hand")


def _add_separate_machines(group):
    group.add_argument("--plan", type=_output, metavar="DIR", help="holds plan.toml, and the keys that all roles share")
    step = group.add_argument
    step("--as", dest="address", metavar="ADDRESS", help="runs the plan's roles for this address, into --keep")
    step("--gather", type=Path, metavar="FAULTS", help="judges --keep, into which every machine's has been copied")
    group.add_argument("--disk", type=_output, metavar="DIR", help="for the WALs and the arbiter's data")


def _check_combinations(options, refuse):
    special = options.soak or options.upgrade_from or options.fleet or options.hold
    if not (options.file or special):
        refuse("name a workload, such as workloads/card-failure.toml")
    if special and options.subject != "pair":
        refuse(f"this kind of run needs the pair, not --{options.subject}")
    if options.rogue and (options.subject == "baseline" or options.fleet or options.hold or options.plan):
        refuse("--rogue needs one pair or gateway, on this machine, under load")
    if options.middlebox and (options.hold or options.plan):
        refuse("--middlebox needs the drill's own peers, on this machine")
    if (options.address or options.gather) and not (options.plan and options.keep):
        refuse("--as and --gather need --plan and --keep")
    if options.keep and not options.plan and not _is_new_or_empty(options.keep):
        refuse(f"--keep: {options.keep} is not an empty folder")


def _is_new_or_empty(folder):
    return not folder.exists() or (folder.is_dir() and not any(folder.iterdir()))


def _checked(convert, check):
    def parse_value(text):
        try:
            return check(convert(text))
        except ValueError as error:
            raise argparse.ArgumentTypeError(str(error)) from None

    return parse_value


def _misdeeds(text):
    return tuple(dict.fromkeys(map(_checked(str, schema.one_of(*_MISDEEDS)), text.split(","))))


def _scale(text):
    """The rated load keeps about twelve cores busy, most of them with the peers. `auto` leaves half the machine free."""
    if text == "auto":
        return min(1.0, round(len(os.sched_getaffinity(0)) / 24, 2))
    return _checked(float, schema.positive)(text)


def _output(text):
    path = Path(text).resolve()
    if path.is_relative_to(PRIVATE_MOUNT):
        raise argparse.ArgumentTypeError(f"the drill has a {PRIVATE_MOUNT} of its own; choose another place")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise argparse.ArgumentTypeError(str(error)) from None
    return path


def _override(text):
    name, equals, value = text.partition("=")
    if not equals:
        raise argparse.ArgumentTypeError("must be KEY=VALUE, such as io_threads=4 or wal.always=false")
    try:
        return name, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return name, value  # A string without its quotes.
