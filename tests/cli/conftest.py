from functools import partial

import pytest

from tidepool.client import Client
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet


@pytest.fixture(scope="module")
def shared_pool(tmp_path_factory):
    pool = bring_up(tmp_path_factory.mktemp("pool"), new_plan(regular_fleet(1, 3, 1)))
    yield pool
    pool.kill(*(node.name for node in pool.nodes))


@pytest.fixture
def run(tidepool, shared_pool, tmp_path):
    return partial(tidepool, config=shared_pool.client_file, cwd=tmp_path, timeout=180)


@pytest.fixture
def submit(run):
    return lambda *words: run("submit", *words).stdout.strip()


@pytest.fixture
def client(shared_pool):
    with Client(shared_pool.client_file) as client:
        yield client
