"""The page in a real browser. Any script error or breach of its security policy fails the test."""

import re
from base64 import b64encode
from contextlib import contextmanager

from playwright.sync_api import expect

from tests.web.browser import chromium, sign_in
from tests.web.seeded import Seeded, serving, token_of
from tidepool.client import Client, JobSpec
from tidepool.model.fleet import HostState

MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"
COUNTER = """
[ -e /tmp/began ] || { echo "$MARKUP from $TIDEPOOL_CHECKPOINT"; echo trouble >&2; : >/tmp/began; exit 85; }
while [ "$TIDEPOOL_EPOCH" = 1 ]; do [ ! -e "$TIDEPOOL_DUE" ] || exit 85; sleep 0.1; done
"""

expect.set_options(timeout=60_000)


@contextmanager
def opened():
    """Playwright runs an event loop on this thread, so it must be gone before any other test starts."""
    with chromium() as browser:
        page = browser.new_page(ignore_https_errors=True)
        page.set_default_timeout(60_000)
        faults = []
        page.on("pageerror", faults.append)
        page.on("console", lambda said: "Failed to load resource" in said.text or faults.append(said.text))
        yield page
        assert not faults


def test_a_large_pool_updates_in_place_and_outlasts_an_outage():
    pool = Seeded(("east", "north", "south", "west"), labs=25, hosts=40)
    with serving(pool) as (address, lock), opened() as page:
        sign_in(page, address, token_of("admin"))
        expect(page.get_by_text("of 4,000 in 100 labs")).to_be_visible()
        assert page.locator("*").count() < 2000

        lab = page.get_by_role("link", name=re.compile("^north-law "))
        lab.focus()
        with lock:
            pool.set_hosts("north", [f"north-law-{n:02}" for n in range(1, 41)], HostState.AWAY)
        expect(lab.get_by_role("img")).to_have_attribute("aria-label", "40 away")
        expect(page.get_by_text("one lab", exact=True).first).to_be_visible()
        expect(lab).to_be_focused()

        page.route("**/v1/**", lambda route: route.abort())
        expect(page.get_by_role("alert")).to_contain_text("may be out of date")
        expect(lab).to_be_visible()
        page.unroute("**/v1/**")
        expect(page.get_by_role("status")).to_have_text("Live")

        page.keyboard.press("Enter")
        expect(page.get_by_role("cell", name="away")).to_have_count(40)


def test_a_user_sees_only_their_jobs_for_as_long_as_their_token_lasts():
    pool = Seeded()
    job = pool.submit("ada", name=MARKUP)
    with serving(pool) as (address, lock), opened() as page:
        asked = []
        page.on("request", lambda request: asked.append(request.url))
        sign_in(page, address, "wrong")
        expect(page.get_by_role("alert")).to_contain_text("does not know your token")
        sign_in(page, address, token_of("ada"))
        expect(page.get_by_text("3 others")).to_be_visible()
        expect(page.get_by_text("galaxy merger")).to_have_count(0)

        page.get_by_role("link", name="Usage").click()
        expect(page.get_by_role("row", name=re.compile("^ada north "))).to_be_visible()
        expect(page.get_by_role("row", name=re.compile("^north-arts north "))).to_be_visible()
        expect(page.get_by_text("bob")).to_have_count(0)

        page.get_by_role("link", name="Jobs").click()
        expect(page.get_by_role("row", name=re.compile(f"^{job} "))).to_contain_text(MARKUP)
        page.get_by_role("link", name="1", exact=True).click()
        expect(page.get_by_role("row")).to_have_count(1 + 40)
        page.goto(f"{address}#/jobs/2")
        expect(page.get_by_role("alert")).to_contain_text("You have no job '2'")
        page.goto(f"{address}#/jobs/2?user=bob")
        expect(page.get_by_role("alert")).to_contain_text("administrator")

        with lock:
            pool.core.accounts.revoke("ada")
        expect(page.get_by_label("Token")).to_be_focused()
        assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
        assert all(url.startswith(address) and token_of("ada") not in url for url in asked)


def test_a_real_job_shows_its_restore_and_its_output_as_text(pool):
    with Client(pool.client_file) as client, opened() as page:
        job = client.submit(
            JobSpec(("sh", "-c", COUNTER), checkpoint="exit", env={"MARKUP": MARKUP}, checkpoint_every=1.0)
        )
        answer = page.goto(f"https://{client.config.brokers[0]}/#/jobs/{job}")
        assert "default-src 'none'" in answer.headers["content-security-policy"]
        page.get_by_label("Or choose your client file").set_input_files(pool.client_file)
        expect(page.get_by_text("Saved checkpoint")).to_be_visible()

        pool.kill(client.status(job).host)
        expect(page.get_by_text("succeeded", exact=True)).to_be_visible()
        origin = client.history(job).instances[-1].resumed_from
        expect(page.get_by_text(f"Restored from checkpoint {origin},")).to_be_visible()
        output = page.get_by_role("region", name="stdout")
        expect(output).to_have_text(f"{MARKUP} from 0\n{MARKUP} from {origin}\n")
        page.get_by_role("link", name="stderr").click()
        expect(page.get_by_role("region", name="stderr")).to_have_text("trouble\ntrouble\n")

        go_back_in_time(page, job, b"an altogether different history\n")
        expect(page.get_by_role("region", name="stderr")).to_have_text("an altogether different history\n")


def go_back_in_time(page, job, stderr):
    """Answers as a restored ledger would, in which the job wrote that instead."""

    def view(route):
        answer = route.fetch().json()
        answer["output"][1][0] = len(stderr)
        route.fulfill(json=answer)

    def output(route):
        offset = int(re.search(r"offset=(\d+)", route.request.url)[1])
        route.fulfill(json={"data": b64encode(stderr[offset:]).decode(), "era": 1})

    page.route(f"**/v1/jobs/{job}/output?*", output)
    page.route(re.compile(rf"/v1/jobs/{job}\??$"), view)
