"""What the page leaves out or cannot reach, it says so."""

import re

from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import MARKUP, opened
from tests.web.test_page_in_use import PHONE, figure
from tidepool.client import Client, JobSpec
from tidepool.model.fleet import HostState


def test_risks_beyond_the_first_few_and_within_arrays_are_counted():
    pool = Seeded()
    pool.set_hosts("north", pool.hosts["north"], HostState.AWAY)
    pool.disconnect("south")
    unsaved = [job for job in pool.runners if not pool.record(job).saved]
    user, array = pool.record(unsaved[0]).user, unsaved[0].partition(".")[0]
    risks = sum(risk.user == user for risk in pool.core.surveyor.survey().risks)
    with serving(pool) as (address, _), opened() as page:
        sign_in(page, address, token_of(user))
        expect(page.get_by_text(f"And {risks - 6} more at risk.")).to_be_visible()
        expect(page.get_by_text("Out of touch: 1 server, south-site.")).to_be_visible()
        page.get_by_role("link", name="Jobs").click()
        count = sum(job.startswith(f"{array}.") for job in unsaved)
        expect(page.get_by_role("row", name=re.compile(f"^{array} "))).to_contain_text(f"{count} not saved")
        page.goto(f"{address}#/jobs/{unsaved[0]}")
        expect(page.get_by_text("since its last save is out of reach")).to_be_visible()
        expect(page.get_by_text("Nothing on stdout")).to_have_count(0)


def test_a_phone_shows_reasons_after_signing_in_past_a_commented_token(tmp_path):
    pool = Seeded()
    pool.core.control.hold("ada", pool.submit("ada", name="a long name " * 9))
    (file := tmp_path / "client.toml").write_text(f'# was: token = "old"\ntoken = "{token_of("ada")}"\n')
    with serving(pool) as (address, _), opened() as page:
        page.set_viewport_size(PHONE)
        page.goto(f"{address}#/jobs")
        page.get_by_label("Or choose your client file").set_input_files(file)
        expect(page.get_by_text("held by its owner")).to_be_in_viewport(ratio=1)


def test_a_failed_job_of_a_sweep_opens_on_its_traceback_and_a_dead_broker_shows(start_pool):
    pool = start_pool(brokers=3)
    with Client(pool.client_file) as client, opened() as page:
        parent = client.submit(JobSpec(("true",)))
        command = ("python3", "-c", "import time; print(open('f', 'w').write('x')); time.sleep(1); 1 / 0")
        client.wait(array := client.submit(JobSpec(command, after=(parent,)), each=[{"sample": MARKUP}]))
        follower = next(node for node in pool.ps() if node.leader is False)
        leader = next(at for at, health in client.admin.broker_health().items() if health.leader)
        sign_in(page, f"https://{leader}/#/jobs/{array}.0", client.config.token)
        expect(page.get_by_role("region", name="stderr")).to_contain_text("ZeroDivisionError")
        expect(page.get_by_text(f"Row sample={MARKUP}")).to_be_visible()
        expect(page.get_by_text(f"Depends on {parent}")).to_be_visible()
        expect(figure(page, "Checkpoint").last).to_contain_text("snapshot")
        expect(figure(page, "Peak memory").first).to_contain_text("MiB")
        pool.kill(follower.name)
        page.get_by_role("link", name="Pool", exact=True).click()
        expect(page.get_by_text(f"Out of touch: 1 server, {follower.name}.")).to_be_visible()
