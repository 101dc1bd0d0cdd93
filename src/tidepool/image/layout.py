"""What a guest image is: a folder with three files, which travels as a job's software."""

from pathlib import Path

from tidepool.model.errors import Code, TidepoolError

KERNEL = "kernel"
INITRD = "initrd"
ROOT = "root.squashfs"


def require_image(folder: Path) -> None:
    for name in (KERNEL, INITRD, ROOT):
        if not (folder / name).is_file():
            raise TidepoolError(
                Code.INVALID,
                f"{folder} is not a guest image: it has no {name}. Make one with `tidepool image build`.",
            )
