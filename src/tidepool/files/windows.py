"""The calls of `os` that packing and unpacking make, for Windows, which cannot open a directory.

A directory's descriptor is one of the null device, and stands for a path. So a link that is swapped in during
a call would be followed. Unpacking makes none here, so only the user herself could do that.
"""

import errno
import os
import re
import stat as kinds

O_DIRECTORY, O_NOFOLLOW, O_NONBLOCK, O_NOCTTY = 1 << 28, 1 << 29, 0, 0
SEEK_DATA = os.SEEK_SET  # there are no holes to skip
_BINARY: int = getattr(os, "O_BINARY", 0)
_JUNCTION = 0xA0000003
_MODE = 0o755  # Windows has no bit that says what may be run, and a job must be able to run its scripts
# A job may make any name, and these would reach another folder, a hidden stream, a device or another name.
_IMPOSSIBLE = re.compile(
    r'[\\/:*?"<>|\0-\x1f]|[. ]$|^(con(in\$|out\$)?|prn|aux|nul|(com|lpt)[\d¹²³]) *(\.|$)', re.I
)

_paths: dict[int, str] = {}  # an entry outlasts its descriptor, until that number is opened again
_directories: set[int] = set()


def _path(name: bytes, parent: int | None) -> str:
    """A name that Windows cannot have is not there, and cannot be made."""
    text = name.decode(errors="replace")
    if parent is None:
        return text
    if text == "..":
        return os.path.dirname(_paths[parent])
    if _IMPOSSIBLE.search(text) or text.encode() != name:
        raise OSError(errno.ENOENT, "Windows does not allow that name", text)
    return os.path.join(_paths[parent], text)


def _status(path: str) -> os.stat_result:
    found = os.lstat(path)
    kind = kinds.S_IFLNK if getattr(found, "st_reparse_tag", 0) == _JUNCTION else kinds.S_IFMT(found.st_mode)
    times = {name: getattr(found, name) for name in ("st_mtime", "st_mtime_ns", "st_ctime", "st_ctime_ns")}
    return os.stat_result((kind | _MODE, *found[1:]), times)


def open(name: bytes, flags: int, mode: int = 0o666, *, dir_fd: int | None = None) -> int:
    path = _path(name, dir_fd)
    if flags & O_NOFOLLOW and kinds.S_ISLNK(_status(path).st_mode):
        raise OSError(errno.ELOOP, "It is a link", path)
    if flags & O_DIRECTORY:
        if not kinds.S_ISDIR(os.stat(path).st_mode):
            raise OSError(errno.ENOTDIR, "It is not a directory", path)
        _directories.add(descriptor := os.open(os.devnull, os.O_RDONLY))
    else:
        _directories.discard(descriptor := os.open(path, flags & ~O_NOFOLLOW | _BINARY, mode))
    _paths[descriptor] = path
    return descriptor


def stat(name: bytes, *, dir_fd: int | None = None, follow_symlinks: bool = False) -> os.stat_result:
    return _status(_path(name, dir_fd))


def fstat(descriptor: int) -> os.stat_result:
    return _status(_paths[descriptor]) if descriptor in _directories else os.fstat(descriptor)


def listdir(descriptor: int) -> list[str]:
    return os.listdir(_paths[descriptor])


def readlink(name: bytes, *, dir_fd: int) -> bytes:
    return os.readlink(_path(name, dir_fd)).removeprefix("\\\\?\\").replace("\\", "/").encode()


def mkdir(name: bytes, mode: int, *, dir_fd: int) -> None:
    os.mkdir(_path(name, dir_fd))


def unlink(name: bytes, *, dir_fd: int) -> None:
    os.unlink(_path(name, dir_fd))


def rename(old: bytes, new: bytes, *, src_dir_fd: int, dst_dir_fd: int) -> None:
    os.replace(_path(old, src_dir_fd), _path(new, dst_dir_fd))


def link(old: bytes, new: bytes, *, src_dir_fd: int, dst_dir_fd: int, follow_symlinks: bool) -> None:
    os.link(_path(old, src_dir_fd), _path(new, dst_dir_fd))


def symlink(*_: object, **__: object) -> None:
    raise OSError(errno.EOPNOTSUPP, "Windows cannot hold it")


mkfifo = symlink


def utime(descriptor: int, *, ns: tuple[int, int]) -> None:
    os.utime(_paths[descriptor], ns=ns)


def fchmod(descriptor: int, mode: int) -> None:
    """A file has the rights of its folder."""


def pread(descriptor: int, size: int, offset: int) -> bytes:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.read(descriptor, size)


def pwrite(descriptor: int, data: memoryview, offset: int) -> int:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.write(descriptor, data)


def fsync(descriptor: int) -> None:
    """Only a writer may flush a file. A directory's changes are in the file system's journal."""
    if descriptor not in _directories:
        writer = os.open(_paths[descriptor], os.O_WRONLY)
        try:
            os.fsync(writer)
        finally:
            os.close(writer)
