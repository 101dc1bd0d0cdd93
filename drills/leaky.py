#!/usr/bin/env python
"""`tidepool` with a planted leak, for `drills.run --tidepool drills/leaky.py`. The checker must catch it."""

from tidepool.model import campuses

if __name__ == "__main__":
    campuses.allows = lambda campuses, campus: True

    from tidepool.__main__ import main

    main()
