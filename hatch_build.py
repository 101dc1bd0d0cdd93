"""Puts the capture's native module into the wheel. Only hosts need it, so only Linux gets it."""

import runpy
import shutil
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

FOLDER = "tidepool/checkpoint/capture"
HAS_COMPILER = shutil.which("cc") and Path("/usr/include/stdint.h").exists()


class NativeModule(BuildHookInterface):
    def dependencies(self):
        return [] if HAS_COMPILER or sys.platform != "linux" else ["ziglang"]  # a C compiler from PyPI

    def initialize(self, version, build_data):
        if sys.platform == "linux":
            build = runpy.run_path(str(Path(self.root, "src", FOLDER, "building.py")))["library"]
            built = build(None if HAS_COMPILER else [sys.executable, "-m", "ziglang", "cc", "-mcpu=baseline"])
            if version != "editable":
                build_data["force_include"][str(built)] = f"{FOLDER}/{built.name}"
                build_data["pure_python"] = False
                build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
