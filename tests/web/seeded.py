"""A large pool with no processes: the real core, API and page, with the controllers' words made up."""

import asyncio
import contextlib
import itertools
import random
import threading
import time
from types import SimpleNamespace

from aiohttp import web

from tests.broker_core.harness import OFFER, Pool
from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.api.mount import api_routes
from tidepool.broker.core import Settings
from tidepool.broker.web.routes import page_routes
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.views import Member, Role, UserRequest

SHARES = {"ada": 2, "bob": 1, "chen": 1, "dara": 1}
SUBJECTS = ("arts", "biology", "chemistry", "geology", "law", "library", "maths", "physics")
WORK = {"ada": "protein folding", "bob": "galaxy merger", "chen": "climate ensemble", "dara": "lattice sweep"}
STATES = {HostState.READY: 84, HostState.RECLAIMED: 9, HostState.AWAY: 6, HostState.SILENT: 1}


def token_of(user):
    return f"the-token-of-{user}-in-a-test"


class Seeded(Pool):
    """Most ready hosts run a job. Every campus needs four labs or more."""

    def __init__(self, campuses=("north", "south"), labs=4, hosts=10):
        self.settings, self.ledger, self.now, self.checking = Settings(), {}, time.time() - 600, False
        self.restart()
        self._random = random.Random(1)
        self.core.accounts.set_user(UserRequest("admin", admin=True))
        for user, shares in SHARES.items():
            self.core.accounts.set_user(UserRequest(user, shares=shares))
            self.core.accounts.add_token(user, token_of(user))
        self.core.accounts.add_token("admin", token_of("admin"))
        self.hosts = {campus: self._enrol(campus, labs, hosts) for campus in campuses}
        self.connect(*campuses)
        states = {campus: self._draw_states(campus) for campus in campuses}
        for user in SHARES:
            self.submit(user, name=WORK[user], array=len(campuses) * labs * hosts // 2)
        self.runners = {}
        for campus in campuses:
            self._start_jobs(campus, [host for host, state in states[campus].items() if state == "ready"])
        self.wait(540)
        for campus in campuses:
            self._save_jobs(campus, states[campus])
        self.wait(60)

    def set_hosts(self, campus, names, state, slots=1):
        room = Room(slots, OFFER.total)
        lines = (HostInfo(n, campus, self.hosts[campus][n], state, offer=OFFER, room=room) for n in names)
        self.say(campus, site.Directory(tuple(lines)))

    def _enrol(self, campus, labs, hosts):
        self.core.members.add(Member(f"{campus}-site", Role.SITE, campus))
        names = (f"{campus}-{subject}{n or ''}" for n in itertools.count() for subject in SUBJECTS)
        found = {f"{lab}-{n:02}": lab for lab in itertools.islice(names, labs) for n in range(1, hosts + 1)}
        for host, lab in found.items():
            self.core.members.add(Member(host, Role.HOST, campus, lab))
        return found

    def _draw_states(self, campus):
        names = list(self.hosts[campus])
        drawn = self._random.choices(list(STATES), list(STATES.values()), k=len(names))
        states = dict(zip(names, drawn, strict=True))
        for state in STATES:
            self.set_hosts(campus, [name for name in names if states[name] is state], state)
        return states

    def _start_jobs(self, campus, ready):
        busy = self._random.sample(ready, len(ready) * 9 // 10)
        for job, host in zip(self.open(campus, len(busy)), busy, strict=True):
            assert not self.claim(job, host)
            self.runners[job] = (campus, host)
        self.set_hosts(campus, busy, HostState.READY, slots=0)
        links = (campus, *dict.fromkeys(self.hosts[campus].values()))
        self.open(campus, 0, link_use={link: round(self._random.betavariate(2, 3), 1) for link in links})

    def _save_jobs(self, campus, states):
        labs = self.hosts[campus]
        ready = [host for host, state in states.items() if state is HostState.READY]
        jobs = [(job, host) for job, (where, host) in self.runners.items() if where == campus]
        for job, host in jobs[2:]:
            holders = [host]
            while len({labs[each] for each in holders}) < 3:
                holders = [host, *self._random.sample(ready, 2)]
            assert not self.save(job, tuple(holders[1:]), written=0)


class Leadership:
    """Runs each call on the seeded core, and lets a test have the core between calls."""

    def __init__(self, pool):
        self._pool = pool
        self.lock = threading.Lock()

    async def call(self, use):
        with self.lock:
            self._pool.now = time.time()
            self._pool.core.set_time(self._pool.now, self._pool.now)
            return use(self._pool.core)

    async def tail(self, *_, **__):
        return None

    def commit_loop(self):
        return SimpleNamespace(inspections=SimpleNamespace(pause_for_follower=lambda: 1.0))

    inspect = tail
    stamp = None


@contextlib.contextmanager
def serving(pool):
    """Yields the page's address, and the lock to hold while changing the pool."""
    leadership, loop = Leadership(pool), asyncio.new_event_loop()
    app = web.Application(middlewares=[errors_as_json])
    app.add_routes([*api_routes(leadership, None), *page_routes()])
    runner = web.AppRunner(app, shutdown_timeout=0.1)
    loop.run_until_complete(runner.setup())
    loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0).start())
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield f"http://127.0.0.1:{runner.addresses[0][1]}/", leadership.lock
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result(30)
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
