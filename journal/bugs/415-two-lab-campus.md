# 415: a campus of two labs ran one short job at a time

State: fixed.

**Found by** independent testing of the controller. An array of ten-second jobs used two of twelve slots.

**Cause.** Such a campus takes jobs no faster than it can send their first copies. Each young job was taken for 3 GB, and one that ended without a copy taught
it nothing.

**Fix.** It keeps a window of jobs that may start before their sizes are known. Each job that ends, ages or is captured light adds one, so the window doubles
with each round, and a large capture cuts it to what the uplink bears. An average of past sizes was rejected on paper: on a thin uplink it needs a hundred jobs
to outweigh the 3 GB.

**Cost.** Large jobs that follow many light ones can fill the campus before their sizes are known, and then wait for their first saves. A new controller starts
from one again.

**Test.** `tests/site/test_site_second_tries.py`.
