"""Groups, restricted jobs, tokens and the audit log on the page."""

from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import opened
from tidepool.model.views import UserRequest

SEAN, GROUP = "s.o'brien+hpc@north.edu", "<b>R&D</b>"


def test_an_administrator_follows_a_user_to_a_job_and_finds_that_in_the_audit_log():
    pool = Seeded(labs=4, hosts=2)
    pool.core.accounts.set_user(UserRequest(SEAN, group=GROUP))
    pool.core.accounts.add_token(SEAN, token_of("sean"), 86400)
    job = pool.submit(SEAN)
    pool.core.accounts.set_user(UserRequest("ada", group=GROUP))
    pool.wait(5)
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, address, token_of("admin"))
        page.get_by_role("link", name=SEAN).click()
        page.get_by_role("link", name=job, exact=True).click()
        expect(page.get_by_role("heading", name=f"Job {job}")).to_be_visible()
        page.get_by_role("link", name="Usage").click()
        expect(page.get_by_role("cell", name=GROUP).first).to_be_visible()
        page.get_by_role("link", name="Access").click()
        expect(page.get_by_role("row", name="job.spec")).to_contain_text(f"adminjob.spec{job}{SEAN}")
        page.get_by_role("navigation", name="Parts").get_by_role("link", name="Tokens").click()
        expect(page.get_by_role("row", name=SEAN)).not_to_contain_text("never")
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, address, token_of("sean"))
        expect(page.get_by_text(f"You are {SEAN}")).to_be_visible()
        expect(page.get_by_role("link", name="Access")).to_be_hidden()
