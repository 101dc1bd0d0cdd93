"""Puts the capture's native module and the engine of snapshots into the wheel. Only hosts need them."""

import os
import runpy
import shutil
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

FOLDER = "tidepool/checkpoint/capture"
HAS_COMPILER = shutil.which("cc") and Path("/usr/include/stdint.h").exists()


class NativeParts(BuildHookInterface):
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
            if (engine := self._engine()) and version != "editable":
                build_data["force_include"][str(engine)] = f"tidepool/engine/built/{engine.name}"

    def _engine(self):
        """Without it all else works, and a host says what it lacks."""
        sys.path.insert(0, str(Path(self.root, "src")))
        from tidepool.engine import building, source

        try:
            return None if os.environ.get("TIDEPOOL_NO_ENGINE") else building.build()
        except source.NoEngine as error:
            self.app.display_warning(str(error))
            return None
