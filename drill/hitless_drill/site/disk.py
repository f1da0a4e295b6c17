"""A host's disk, which keeps at a power loss only what was synced."""

import errno
import fcntl
import os
import shutil
import struct
import tempfile

from . import linux

_SIZE = 32 << 30  # Sparse.
_LOOP_CTL_GET_FREE = 0x4C82
_LOOP_CONFIGURE = 0x4C0A
_LO_FLAGS_AUTOCLEAR = 4
_LO_FLAGS_DIRECT_IO = 16
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def make_disk(setting, name):
    path = setting.scratch(f"disk-{name}")
    path.mkdir(parents=True)
    if setting.member is not None:
        setting.note("In a fleet the machines' disks are folders in memory, and keep what was not synced.")
    elif not (setting.sandbox.privileged and os.path.exists("/dev/loop-control")):
        setting.note("Without root there are no loop devices, so a power loss keeps what was not synced.")
    elif "X_PLAIN" in os.environ:
        linux.mount(tempfile.mkdtemp(dir="/var/tmp"), path, flags=4096)  # MS_BIND
    else:
        return LoopDisk(path)
    return FolderDisk(path)


class FolderDisk:
    """A folder, which forgets nothing."""

    def __init__(self, path):
        self.path = path

    def lose_power(self):
        pass

    def restore_power(self, wipe):
        if wipe:
            shutil.rmtree(self.path)
            self.path.mkdir()


class LoopDisk:
    """ext4 on a loop device. Its file is nameless and on the machine's real disk, so a sync takes a real sync's time."""

    def __init__(self, path):
        self.path = path
        with tempfile.TemporaryFile(dir="/var/tmp") as backing:
            backing.truncate(_SIZE)
            self._device, self._descriptor = _attach_loop(backing.fileno())
        self._format()
        self._mount()

    def lose_power(self):
        """Stops the file system where it is, without flushing its log or its data."""
        folder = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(folder)

    def restore_power(self, wipe):
        linux.unmount(self.path)
        if wipe:
            self._format()
        self._mount()

    def _format(self):
        lazy = "lazy_itable_init=1,lazy_journal_init=1"
        linux.run("mkfs.ext4", "-qF", "-b4096", "-N4096", "-Jsize=32", "-Osparse_super2", "-E", lazy, self._device)

    def _mount(self):
        linux.mount(self._device, self.path, "ext4", options="noinit_itable")
        shutil.rmtree(self.path / "lost+found", ignore_errors=True)


def _attach_loop(backing):
    """Returns a loop device that frees itself when its last user is gone, which losetup cannot make."""
    flags = _LO_FLAGS_AUTOCLEAR | _LO_FLAGS_DIRECT_IO
    config = struct.pack("II52xI240x", backing, 4096, flags)  # struct loop_config
    with open("/dev/loop-control") as control:
        while True:
            device = f"/dev/loop{fcntl.ioctl(control, _LOOP_CTL_GET_FREE)}"
            descriptor = os.open(device, os.O_RDWR)
            try:
                fcntl.ioctl(descriptor, _LOOP_CONFIGURE, config)
                return device, descriptor
            except OSError as error:
                os.close(descriptor)
                if error.errno != errno.EBUSY:  # Busy: another drill took it first.
                    raise
