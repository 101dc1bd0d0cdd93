"""`mincore` takes a swapped page of shared memory for a hole."""

import numpy as np

from tidepool.drivers.snapshot.memory import residence


def test_a_page_that_leaves_swap_during_the_dump_still_counts(tmp_path, monkeypatch):
    monkeypatch.setattr(residence, "_is_swap_in_use", lambda: True)
    sizes = "1000-3000 rw-s\nAnonymous: 0 kB\nSwap: {} kB\n5000-6000 rw-s\nAnonymous: 0 kB\nSwap: {} kB\n"
    (path := tmp_path / "smaps").write_text(sizes.format(4, 0))
    with path.open() as smaps:
        space = residence.Space(-1, -1, smaps.fileno(), np.empty((0, 2)), np.empty(0))
        space.note_swap()
        path.write_text(sizes.format(0, 4))
        assert [space.has_swapped(page) for page in (1, 4, 5)] == [True, False, True]
