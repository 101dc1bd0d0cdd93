"""A small root: a static busybox, and a program that needs musl. It has no Python and no glibc."""

import io
import shutil
import subprocess
import tarfile

COUNTER = r"""#include <stdio.h>
#include <unistd.h>
int main(void) {
    for (int n = 0; n < 3; n++) {
        printf("%d\n", n), fflush(stdout), fclose(fopen("waiting", "w"));
        while (!access("waiting", F_OK)) usleep(5000);
    }
}"""
APPLETS = "cat env find grep ln ls mkdir mv readlink seq sh sleep stat touch"


def make_root(root):
    for folder in ("usr/bin", "lib", "etc", "var/lib"):
        (root / folder).mkdir(parents=True)
    (root / "bin").symlink_to("usr/bin")
    (root / "etc/marker").write_text("image\n")
    shutil.copy(shutil.which("busybox"), root / "usr/bin")
    for name in APPLETS.split():
        (root / "usr/bin" / name).symlink_to("/usr/bin/busybox")
    return root


def add_counter(root):
    shutil.copy("/lib/ld-musl-x86_64.so.1", root / "lib")
    subprocess.run(
        ["musl-gcc", "-xc", "-o", root / "usr/bin/counter", "-"], input=COUNTER.encode(), check=True
    )


def layer(root=None, *entries):
    """An entry is a name and a file's content, or a name and the fields of its `TarInfo`."""
    with tarfile.open(fileobj=(made := io.BytesIO()), mode="w") as tar:
        if root:
            tar.add(root, ".")
        for name, what in entries:
            info, content = tarfile.TarInfo(name), what if isinstance(what, bytes) else b""
            for field, value in (what if isinstance(what, dict) else {"size": len(content)}).items():
                setattr(info, field, value)
            tar.addfile(info, io.BytesIO(content))
    return made.getvalue()


def link(target):
    return {"type": tarfile.SYMTYPE, "linkname": str(target)}
