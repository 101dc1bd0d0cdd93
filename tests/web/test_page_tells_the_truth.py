"""The page leaves out no trouble, and shows nothing to the wrong person."""

import re
import shutil
from base64 import b64encode

from playwright.sync_api import expect, sync_playwright

from tests.broker_core.harness import OFFER
from tests.web.browser import FLAGS, sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import opened
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.job import JobState


def test_going_back_does_not_revive_a_signed_out_administrator():
    with serving(Seeded()) as (address, _), sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=FLAGS,
            ignore_default_args=["--disable-back-forward-cache"],
        )
        page = browser.new_page()
        sign_in(page, address, token_of("admin"))
        expect(page.get_by_text("You are admin")).to_be_visible()
        page.evaluate("addEventListener('pageshow', e => sessionStorage.setItem('kept', e.persisted))")
        page.goto(f"{address}?again")
        page.get_by_role("button", name="Sign out").click()
        page.get_by_label("Token").fill(token_of("ada"))
        page.keyboard.press("Enter")
        expect(page.get_by_text("You are ada")).to_be_visible()
        # Playwright loses sight of a document that comes out of the cache.
        line = page.context.new_cdp_session(page)

        def read(expression):
            return line.send("Runtime.evaluate", {"expression": expression})["result"].get("value")

        read("history.back()")
        for _ in range(600):
            if read("sessionStorage.kept === 'true' && !location.search") and (
                seen := re.search(r"You are (\w+)", read("document.body.innerText"))
            ):
                break
            page.wait_for_timeout(100)
        assert seen[1] == "ada"


def test_the_page_shows_each_trouble_and_forgets_whose_jobs_were_shown():
    pool = Seeded()
    job = next(iter(pool.runners))
    assert not pool.change(job, site.Note(JobState.RUNNING, "its host is silent"))
    line = HostInfo(
        "north-arts-01", "north", "north-arts", HostState.READY, offer=OFFER, damaged=2, damage="a copy"
    )
    pool.say("north", site.Directory((line,)))
    pool.core.reports._doubt = lambda: "The ledger is in doubt."
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, address, token_of("admin"))
        expect(page.get_by_text("The ledger is in doubt.")).to_be_visible()
        page.goto(f"{address}#/labs/north-arts")
        expect(page.get_by_role("row", name="north-arts-01")).to_contain_text(
            "holds no copies; its disk has damaged a copy, and 1 more"
        )
        page.goto(f"{address}#/jobs/{job}?user={pool.record(job).user}")
        expect(page.get_by_text("its host is silent")).to_be_visible()
        expect(page.get_by_text("nothing is saved")).to_be_visible()
        page.get_by_role("button", name="Sign out").click()
        assert "user=" not in page.evaluate("location.hash")


def test_output_has_no_split_character_and_no_line_of_an_instance_that_is_gone():
    pool = Seeded()
    job = next(iter(pool.runners))
    data = b64encode(("é\n" * 300 + "é").encode()[1:-1]).decode()
    with serving(pool) as (address, lock), opened() as page:
        page.route("**/tail?*", lambda route: route.fulfill(json={"offset": 1, "data": data}))
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        output = page.get_by_role("region", name="stdout")
        assert "\ufffd" not in output.text_content()
        output.evaluate("box => box.scrollTop = -1000")
        data = b64encode(b"anew\n" * 300).decode()
        with lock:
            assert not pool.claim(job, "north-arts-02", ticket="another")
        expect(output).to_contain_text("anew")
