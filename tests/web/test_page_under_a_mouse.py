"""What the page's buttons and links do when they are pressed twice, too late, or low on the screen."""

import time

from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import opened
from tests.web.test_page_in_use import PHONE, refreshed
from tidepool.client import Client, JobSpec
from tidepool.model.views import UserRequest

FILES = """
for n in $(seq 100 250); do echo text$n >step$n; done; echo 42 >answer; ln -s answer best; ln -s . here
echo ready; [ "$TIDEPOOL_EPOCH" != 1 ] || sleep 600
"""


def test_the_second_click_of_a_double_one_does_nothing():
    pool = Seeded()
    job = pool.submit("ada")
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, f"{address}#/jobs/{job}", token_of("ada"))
        page.get_by_role("button", name="Cancel job").hover()
        before = page.get_by_role("button", name="Cancel job").bounding_box()
        page.get_by_role("button", name="Hold").click()
        page.get_by_role("button", name="Release").hover()
        page.mouse.down(click_count=2), page.mouse.up(click_count=2)
        refreshed(page)
        assert pool.status(job).state == "held"
        assert page.get_by_role("button", name="Cancel job").bounding_box() == before


def test_a_jobs_files_and_results_are_where_the_reader_looks(pool):
    with Client(pool.client_file) as client, opened() as page:
        job = client.submit(
            JobSpec(("sh", "-c", FILES), results=("answer", "best", "here"), checkpoint="exit")
        )
        address = f"https://{client.config.brokers[0]}/#/jobs/{job}"
        sign_in(page, address, client.config.token)
        page.get_by_role("link", name="step190").click()
        expect(page.get_by_text("text190")).to_be_in_viewport()
        page.go_back()
        page.get_by_role("link", name="More files").click()
        expect(page.get_by_role("link", name="step250")).to_be_attached()
        client.hold(job, now=True), client.release(job)
        expect(page.get_by_role("button", name="Download best")).to_be_visible()
        expect(page.get_by_role("row", name="here → .")).to_be_visible()

        held, saved = [], []
        page.on("download", saved.append)
        page.route("**/results/*/file?*", held.append)
        page.get_by_role("button", name="Download answer").click()
        expect(page.locator("#outcome")).to_have_text("The broker does not answer.")
        with page.expect_request("**/results/*/file?*"):
            page.get_by_role("button", name="Download answer").click()
        with page.expect_event("requestfailed", lambda request: "/file" in request.url, timeout=10_000):
            page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#outcome")).to_be_hidden()
        assert not saved


def test_a_hold_says_that_it_could_not_save():
    pool = Seeded()
    job = next(iter(pool.runners))
    with serving(pool) as (address, _), opened() as page:
        answers = {"POST": {"jobs": 1, "pending": 1}, "GET": {"failed": 1}}
        page.route("**/save", lambda route: route.fulfill(json=answers[route.request.method]))
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        page.get_by_role("button", name="Hold").click()
        expect(page.locator("#outcome")).to_contain_text("1 job could not be saved")


def test_a_job_held_for_memory_is_released_with_what_the_pool_accepts():
    pool = Seeded()
    job = pool.submit("ada")
    pool.core.control.hold("ada", job)
    memory = pool.status(job).needs.memory

    def held_for_memory(route):
        route.fulfill(json=route.fetch().json() | {"reason_code": "memory_limit"})

    def up_to_a_third_more(route):
        if route.request.post_data_json["memory"] > memory * 4 // 3:
            route.fulfill(status=400, json={"code": "invalid", "message": "No host has that much."})
        else:
            route.continue_()

    with serving(pool) as (address, _), opened() as page:
        page.route(f"**/v1/jobs/{job}", held_for_memory), page.route("**/release", up_to_a_third_more)
        sign_in(page, f"{address}#/jobs/{job}", token_of("ada"))
        expect(page.get_by_role("button", name="Release", exact=True)).to_be_visible()
        page.get_by_role("button", name="Release with").click()
        expect(page.locator("#outcome")).to_contain_text("1 job released with")
        assert pool.status(job).needs.memory == memory * 5 // 4
        page.unroute_all(behavior="ignoreErrors")


def test_a_search_is_as_fresh_as_a_list_and_offers_only_what_it_can_find():
    pool = Seeded()
    job = pool.submit("ada", name="needle")
    with serving(pool) as (address, lock), opened() as page:
        page.clock.set_fixed_time(time.time())
        sign_in(page, f"{address}#/jobs?search=needle", token_of("ada"))
        expect(page.get_by_role("row", name="needle")).to_contain_text("queued")
        assert "row" not in page.get_by_role("searchbox").get_attribute("placeholder")
        with lock:
            pool.core.control.cancel("ada", job)
        expect(page.get_by_role("row", name="needle")).to_contain_text("cancelled")


def test_no_table_is_cut_off_on_a_phone():
    pool = Seeded()
    pool.core.accounts.set_user(UserRequest("a-user-with-quite-a-long-name", group="a-long-name-of-a-group"))
    with serving(pool) as (address, _), opened() as page:
        page.set_viewport_size(PHONE)
        sign_in(page, address, token_of("admin"))
        for place, title in (
            ("", "Pool"),
            ("access/users", "Users"),
            ("access/tokens", "Tokens"),
            ("access", "Who"),
        ):
            page.goto(f"{address}#/{place}")
            expect(page.get_by_role("heading", name=title).first).to_be_attached()
            expect(page.locator("table").first).to_be_attached()
            widths = page.locator(".scroll").evaluate_all(
                "all => all.map(it => it.scrollWidth - it.clientWidth)"
            )
            assert not any(widths), place
