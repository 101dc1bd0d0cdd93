"""Figures and texts reach the eye as they are."""

from base64 import b64encode

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import opened
from tidepool.broker.core.jobs.transitions import dependency_failed
from tidepool.model import site_messages as site
from tidepool.model.job import JobState
from tidepool.model.spec import Bundle, Origin
from tidepool.model.views import Member, Role, UserRequest

OVERFLOWS = "[...document.querySelectorAll('.scroll')].some(box => box.scrollWidth > box.clientWidth + 1)"


def amend(page, path, **fields):
    page.route(path, lambda route: route.fulfill(json=route.fetch().json() | fields))


def test_a_jobs_texts_are_neither_joined_nor_reordered():
    pool = Seeded()
    job = next(iter(pool.runners))
    holders = [{"host": host, "lab": "arts", "in_touch": True} for host in "ab"]
    tail = {"offset": 0, "data": b64encode(b"1\r2\r\n3").decode()}
    with serving(pool) as (address, _), opened() as page:
        page.route("**/tail?*", lambda route: route.fulfill(json=tail))
        texts = {"command": ["echo", "\u202ea", "12"], "row": {"x": "1", "7": "2"}, "columns": ["x", "7"]}
        amend(page, f"**/v1/jobs/{job}", holders=holders, **texts)
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        assert page.get_by_role("region", name="stdout").text_content() == "1\n2\n3"
        expect(page.locator(".command")).to_have_text("echo '\\u202ea' 12")
        expect(page.get_by_text("Row x=1, 7=2")).to_be_visible()
        expect(page.get_by_text("one lab")).to_be_visible()
        page.unroute_all(behavior="wait")


def test_a_stranded_job_that_is_held_and_cancelled_shows_what_it_lost_and_how():
    pool = Seeded()
    user = pool.record(job := next(iter(pool.runners))).user
    assert not pool.change(job, site.Note(JobState.STRANDED, "no host"))
    pool.core.control.hold(user, job)
    pool.core.control.cancel(user, job)
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, f"{address}#/jobs/{job}", token_of(user))
        for text in ("Nothing is committed on", "never saved", "its host was lost", "later: cancelled"):
            expect(page.get_by_text(text)).to_be_visible()


def test_the_timeline_claims_no_save_that_was_only_a_draft():
    pool = Seeded()
    job = list(pool.runners)[-1]
    draft = pool.proposal(job).checkpoint
    assert not pool.change(job, site.Skip(draft))
    last = draft.number + 1
    assert not pool.save(job, pool.record(job).holders, written=0, checkpoint=replace(draft, number=last))
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        expect(page.locator(".timeline")).to_contain_text(f"It last saved checkpoint {last}. On this host")


def test_a_stopped_jobs_checkpoint_is_shown_where_it_is():
    pool = Seeded()
    record = pool.record(job := list(pool.runners)[-1])
    pool.core.control.cancel(record.user, job)
    with serving(pool) as (address, lock), opened() as page:
        sign_in(page, f"{address}#/jobs/{job}", token_of(record.user))
        expect(page.locator(".figures")).to_contain_text("Copieson hosts")
        with lock:
            files = Bundle("c" * 64, 1000)
            number = pool.core.storage.open_inputs(record.user, files)
            pool.core.storage.finish_inputs(record.user, files.digest, number)
            assert not pool.change(job, site.Exported(Origin(files, record.checkpoint.number)))
        expect(page.locator(".figures")).to_contain_text("Copiesin the vault")


def test_a_resumed_job_is_not_shown_as_started_afresh():
    pool = Seeded()
    job = next(iter(pool.runners))
    with serving(pool) as (address, _), opened() as page:
        amend(page, f"**/v1/jobs/{job}", source={"job": "9", "checkpoint": 4})
        sign_in(page, f"{address}#/jobs/{job}", token_of(pool.record(job).user))
        expect(page.locator(".timeline")).to_contain_text("Restored from checkpoint 4 of job 9,")
        expect(page.locator(".figures")).to_contain_text("Checkpoint4 of job 9")
        page.unroute_all(behavior="wait")


def test_a_frozen_broker_is_not_called_live():
    with serving(Seeded()) as (address, lock), opened() as page:
        sign_in(page, address, token_of("admin"))
        expect(page.locator("#pulse")).to_have_text("Live")
        with lock:
            expect(page.locator("#pulse")).to_have_text("Waiting")
        expect(page.locator("#pulse")).to_have_text("Live")


@pytest.mark.parametrize(("width", "place"), [(1280, ""), (360, ""), (360, "usage")])
def test_no_figure_is_cut_or_made_up(width, place):
    pool = Seeded()
    pool.core.accounts.set_user(UserRequest("ada@north.edu", group="structural-biology"))
    pool.submit("ada@north.edu", array=2400)
    pool.core.members.add(Member("odd", Role.HOST, "north", "constructor"))
    with serving(pool) as (address, _), opened() as page:
        page.set_viewport_size({"width": width, "height": 800})
        sign_in(page, f"{address}#/{place}", token_of("admin"))
        expect(page.get_by_role("table").first).to_be_visible()
        assert not page.evaluate(OVERFLOWS) and "NaN" not in page.inner_text("body")


def test_an_outage_shows_no_other_users_list_and_a_pause_keeps_its_warning():
    with serving(Seeded()) as (address, _), opened() as page:
        sign_in(page, f"{address}#/jobs?user=ada", token_of("admin"))
        expect(page.get_by_text("protein folding")).to_be_visible()
        page.route("**/v1/**", lambda route: route.abort())
        page.evaluate("location.hash = '#/jobs?user=bob'")
        expect(page.get_by_text("out of date")).to_be_visible()
        expect(page.get_by_text("protein folding")).to_have_count(0)
        page.get_by_role("button", name="Pause").click()
        expect(page.get_by_text("out of date")).to_be_visible()


def test_a_job_that_waits_for_an_array_is_told_of_its_other_failures():
    assert "`tidepool rerun 7`" in dependency_failed("7.1")
