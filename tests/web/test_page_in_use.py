"""The page as it is read: while things change, on a phone, and while brokers fail."""

import re
from base64 import b64encode

from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import opened
from tidepool.client import Client, JobSpec
from tidepool.model.fleet import HostState
from tidepool.model.job import SaveCost

PHONE = {"width": 360, "height": 640}
TICKER = """
read -r step <step || step=0
while :; do
    step=$((step + 1)); echo "step $step"; echo $step >step
    [ ! -e "$TIDEPOOL_DUE" ] || exit 85; sleep 0.2
done
"""


def figure(page, label):
    return page.locator("dt", has_text=label).locator("xpath=following-sibling::dd")


def refreshed(page):
    """Two requests later, the answer to the first has been drawn."""
    for _ in range(2):
        page.wait_for_event("request", lambda request: "/history" in request.url)


def test_a_drained_host_is_not_shown_as_free():
    pool = Seeded()
    pool.set_hosts("north", [f"north-arts-{n:02}" for n in range(1, 11)], HostState.READY)
    pool.core.drainer.set("north-arts-03", True)
    with serving(pool) as (address, lock), opened() as page:
        sign_in(page, address, token_of("admin"))
        lab = page.get_by_role("link", name=re.compile("^north-arts "))
        expect(lab.get_by_role("img")).to_have_attribute("aria-label", "9 free, 1 drained")
        lab.click()
        expect(page.get_by_role("row", name="drained")).to_contain_text("north-arts-03")
        with lock:
            pool.core.drainer.set("north-arts", True)
        expect(page.get_by_role("cell", name="drained")).to_have_count(10)


def test_a_list_on_a_phone_shows_states_keeps_the_focus_and_tells_of_an_outage():
    pool = Seeded()
    jobs = [pool.submit("ada", name="a name that is longer than a phone is wide " * 3) for _ in range(30)]
    with serving(pool) as (address, lock), opened() as page:
        page.set_viewport_size(PHONE)
        sign_in(page, f"{address}#/jobs", token_of("ada"))
        link = page.get_by_role("link", name=jobs[2], exact=True)
        link.focus()
        expect(page.get_by_role("row").filter(has=link).get_by_text("queued")).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]
        with lock:
            newest = pool.submit("ada")
        expect(page.get_by_role("link", name=newest, exact=True)).to_be_attached()
        expect(link).to_be_focused()
        expect(link).to_be_in_viewport()

        page.route("**/v1/**", lambda route: route.abort())
        expect(page.get_by_role("alert")).to_be_in_viewport(ratio=1)
        assert page.evaluate("scrollY") > 0


def test_a_job_shows_its_costs_and_stays_where_it_is_read():
    pool = Seeded()
    job = next(iter(pool.runners))
    holders = ("south-arts-01", "south-biology-01")
    pool.set_hosts("south", holders, HostState.READY)
    cost = SaveCost(pause=0.025, own=1.5, earlier=10.0)
    assert not pool.save(job, holders, written=0, cost=cost)
    printed = [b"line %d\n" % number for number in range(200)]

    def tail(route):
        printed.append(b"line %d\n" % len(printed))
        data = b"".join(printed) if "stdout" in route.request.url else b""
        route.fulfill(json={"offset": 0, "data": b64encode(data).decode()})

    with serving(pool) as (address, _), opened() as page:
        page.set_viewport_size(PHONE)
        page.route("**/tail?*", tail)
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        expect(figure(page, "A save costs")).to_have_text(
            ["1.5 s", "1.5 s writing its own state, 0.025 s paused"]
        )
        expect(figure(page, "Lost so far")).to_have_text(["11.5 s", "11.5 s saving"])
        expect(figure(page, "Copies").last).to_contain_text("south-arts-01 (south-arts)")
        assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]

        output = page.get_by_role("region", name="stdout")
        output.evaluate("box => { box.scrollIntoView(); box.scrollTop = -1000 }")
        before = output.locator("pre").bounding_box()
        refreshed(page)
        assert output.locator("pre").bounding_box() == before
        output.evaluate("box => box.scrollTop = 0")
        expect(output).to_contain_text(f"line {len(printed)}")

        tab = page.get_by_role("link", name="stderr")
        tab.scroll_into_view_if_needed()
        before = tab.bounding_box()
        tab.click()
        expect(page.get_by_text("Nothing on stderr.")).to_be_visible()
        assert tab.bounding_box() == before
        expect(tab).to_be_focused()


def test_the_page_follows_a_job_through_the_death_of_any_broker(start_pool):
    pool = start_pool(brokers=3)

    def steps():
        return len(output.locator("span").first.text_content().splitlines())

    def goes_on():
        expect(output.locator("span").first).to_contain_text(f"step {steps() + 20}\n")
        expect(page.get_by_role("status")).to_have_text("Live")
        expect(page.get_by_role("alert")).to_be_hidden()

    with Client(pool.client_file) as client, opened() as page:
        job = client.submit(JobSpec(("sh", "-c", TICKER), checkpoint="exit", checkpoint_every=1.0))
        brokers = [node for node in pool.ps() if node.role == "broker"]
        own, _, leader = sorted(brokers, key=lambda node: node.leader)
        sign_in(page, f"https://{own.address}/#/jobs/{job}", client.config.token)
        output = page.get_by_role("region", name="stdout")
        expect(figure(page, "A save costs").last).to_contain_text("s paused")

        pool.kill(leader.name)
        goes_on()
        pool.start(leader.name)
        pool.wait_for(
            pool.with_role("broker"),
            lambda all: [b for b in all if not pool.broker_state(b).ready],
            "be ready",
        )

        pool.kill(own.name)
        expect(page.get_by_role("alert")).to_contain_text("does not answer")
        assert steps() >= 20
        pool.start(own.name)
        goes_on()
        lines = output.text_content().splitlines()
        assert lines == [f"step {number + 1}" for number in range(len(lines))]


def test_output_stays_shown_if_the_broker_goes_in_the_middle_of_a_refresh(start_pool):
    pool, refused = start_pool(brokers=1), []

    def die_at_the_tail(route):
        url = route.request.url
        if "/tail" in url or (refused and "/history" not in url):
            refused.append(url)
            route.abort()
        else:
            route.continue_()

    with Client(pool.client_file) as client, opened() as page:
        job = client.submit(JobSpec(("sh", "-c", TICKER), checkpoint="exit", checkpoint_every=1.0))
        sign_in(page, f"https://{client.config.brokers[0]}/#/jobs/{job}", client.config.token)
        expect(output := page.get_by_role("region", name="stdout")).to_contain_text("step 1")
        page.route("**/v1/**", die_at_the_tail)
        expect(page.get_by_role("alert")).to_contain_text("does not answer")
        assert output.count() == 1
