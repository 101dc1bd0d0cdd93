"""python -m tidepool.engine                  builds the engine if need be, and prints its path
python -m tidepool.engine unpack DIR       fills DIR with CRIU's source and our edits, over what was there
python -m tidepool.engine save DIR TOPIC   turns your changes in DIR into edits/TOPIC.toml"""

import sys
from pathlib import Path

from tidepool.engine import building, source, worktree

try:
    match sys.argv[1:]:
        case []:
            print(building.build() / "criu")
        case ["unpack", tree]:
            worktree.unpack(Path(tree))
        case ["save", tree, topic]:
            print(f"Give each new edit its `why` in {worktree.save(Path(tree), topic)}")
        case _:
            sys.exit(__doc__)
except (source.NoEngine, ValueError) as error:
    sys.exit(str(error))
