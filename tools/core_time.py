"""Tells what a machine's cores did, from the kernel's stacks in a profile of those cores."""

import re
import subprocess
from collections import Counter
from pathlib import Path

_SAMPLES_PER_S = 997
_SENDS = "sendmmsg|sys_sendmsg|sys_sendto|sock_write_iter"
# The first pattern that the stack matches names the sample. Over a veth, a sender's core also runs the switch and the
# receiver's stack, which on a real network are the work of other machines.
_KERNEL_WORK = {
    "veth": f"net_rx_action.*({_SENDS})",
    "send": _SENDS,
    "receive": "net_rx_action|recvmmsg|sys_recvmsg|sys_recvfrom|sock_read_iter",
    "disk": "ext4|jbd2|blk_|loop_|iomap|vfs_write|fsync",
    "memory": "page_fault|madvise|munmap",
    "wake": "futex|schedule|epoll|poll|try_to_wake_up|nanosleep|eventfd|hrtimer",
}


def start(cores: set[int], seconds: float, file: Path) -> "subprocess.Popen[bytes]":
    record = ["perf", "record", "-q", "-N", "-e", "cpu-clock", "-F", str(_SAMPLES_PER_S), "-g", "-o", str(file)]
    return subprocess.Popen([*record, "-C", ",".join(map(str, cores)), "sleep", str(seconds)])


def _kind_of(sample: str) -> str:
    thread, _, stack = sample.strip().partition("\n")
    top = stack.partition("\n")[0]
    if "kernel" not in top:
        return "tls" if re.search("libcrypto|libssl", top) else "compute"
    if thread.startswith("swapper") and "net_rx_action" not in stack:
        return "idle"
    return next((kind for kind, pattern in _KERNEL_WORK.items() if re.search(pattern, stack, re.DOTALL)), "kernel")


def shares(file: Path, core_seconds: float) -> str:
    """In percent of the cores' time. A core that sleeps deeply takes no samples, so idleness is what is left."""
    script = ["perf", "script", "-i", str(file), "-F", "comm,ip,sym,dso", "--no-inline", "--no-demangle"]
    text = subprocess.run(script, capture_output=True, text=True, check=True).stdout
    samples = Counter(_kind_of(sample) for sample in text.split("\n\n") if sample.strip())
    all_samples = round(core_seconds * _SAMPLES_PER_S)
    samples["idle"] += all_samples - samples.total()
    return " ".join(f"{kind} {100 * count / all_samples:.0f}" for kind, count in samples.most_common())
