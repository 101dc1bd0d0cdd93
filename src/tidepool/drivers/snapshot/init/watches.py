"""inotify. A snapshot is taken only with no event unread, so a restored job must find none."""

import os

from tidepool.drivers.snapshot.init.borrowing import Borrowed, unread
from tidepool.drivers.snapshot.init.job import Descriptor, Job, read
from tidepool.drivers.snapshot.init.part import Part, lasting, passing

_READING_EVENTS = 0x1 | 0x10 | 0x20  # access, open and close, which a capture causes
_ONE_SHOT = 1 << 31  # which a restore might use up


class Watches(Part):
    def check(self, job: Job) -> None:
        for name, each in queues(job):
            for watch in read(f"/proc/{each.pid}/fdinfo/{each.number}").split(" mask:")[1:]:
                if (mask := int(watch.split()[0], 16)) & _READING_EVENTS:
                    raise lasting(f"{name} watches for files being opened or read")
                if mask & _ONE_SHOT:
                    raise passing(f"{name} has an inotify watch for a single event")
            with Borrowed(each) as number:
                if unread(number):
                    raise passing(f"{name} has inotify events to read")

    def restore(self, job: Job, record: None) -> None:
        """It follows the parts that make deleted files again and put times back."""
        for _, each in queues(job):
            with Borrowed(each) as number:
                while size := unread(number):
                    os.read(number, size)


def queues(job: Job) -> "list[tuple[str, Descriptor]]":
    held = ((process.name, each) for process in job.processes for each in process.descriptors)
    return [(name, each) for name, each in held if each.target == "anon_inode:inotify"]
