"""The page's buttons, its view into a job, and the ways around long lists and long output."""

import os
import re
from pathlib import Path

from playwright.sync_api import expect

from tests.web.browser import sign_in
from tests.web.seeded import Seeded, serving, token_of
from tests.web.test_page import MARKUP, opened
from tests.web.test_page_in_use import PHONE, figure
from tidepool.client import Client, JobSpec
from tidepool.model.views import UserRequest

WORK = r"""
seq -f 'line %g' 20000; printf '\033[1;31m{colour}\033[0m\n'; mkdir out; echo "$MARKUP" >out/page.html
python3 -c 'f = open("out/holes", "wb"); f.seek(3 << 20)
f.write(bytes(range(256)) * 30000); f.truncate(12 << 20)'
while [ "$TIDEPOOL_EPOCH" = 1 ]; do
    [ -e "$TIDEPOOL_DUE" ] && touch saved && exit 85
    sleep 0.1
done
"""
ONCE = f"[ -e saved ] && {{ [ $TIDEPOOL_EPOCH = 1 ] && sleep 600; exit 0; }}\n{WORK}"


def downloaded(page, name):
    with page.expect_download() as download:
        page.get_by_role("button", name=name).click()
    return Path(download.value.path()).read_bytes()


def shoot(page, name):
    if folder := os.environ.get("SHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=True)


def test_a_job_is_watched_held_released_and_downloaded(pool):
    with Client(pool.client_file) as client, opened() as page:
        spec = JobSpec(("sh", "-c", ONCE), checkpoint="exit", env={"MARKUP": MARKUP}, checkpoint_every=3600.0)
        array = client.submit(spec, each=[{"colour": "crimson"}])
        address = f"https://{client.config.brokers[0]}/"
        sign_in(page, f"{address}#/jobs/{array}.0", client.config.token)
        expect(page.locator(".command")).to_contain_text("31mcrimson")
        expect(figure(page, "Cores in use").first).to_have_text(re.compile(r"\d\.\d\d"))
        expect(page.get_by_role("cell", name="sleeping").first).to_be_visible()
        page.get_by_role("link", name="out", exact=True).click()
        expect(page.get_by_role("link", name="holes")).to_be_visible()
        shoot(page, "running")
        page.get_by_role("link", name="page.html").click()
        expect(page.get_by_role("region", name="out/page.html")).to_have_text(MARKUP)

        page.get_by_role("button", name="Hold").click()
        expect(page.get_by_text("held", exact=True)).to_be_visible()
        assert client.status(f"{array}.0").saved_checkpoint
        page.get_by_role("button", name="Release").click()
        expect(page.get_by_text("succeeded", exact=True)).to_be_visible()
        expect(page.get_by_role("button", name="Cancel job")).to_have_count(0)

        assert downloaded(page, "Download out/page.html") == f"{MARKUP}\n".encode()
        assert downloaded(page, "Download out/holes") == client.read(f"{array}.0", "out/holes")
        assert downloaded(page, "Download output") == b"".join(client.logs(f"{array}.0"))
        output = page.get_by_role("region", name="stdout")
        assert output.text_content().endswith("line 20000\ncrimson\n")
        shoot(page, "over")
        page.get_by_role("link", name="Start").click()
        expect(output).to_contain_text(re.compile(r"^line 1\sline 2\s"))
        page.get_by_role("link", name="Later").click()
        expect(output).to_contain_text("line 7000")
        page.get_by_role("link", name=array, exact=True).click()
        expect(figure(page, "Peak memory").first).to_contain_text("iB")
        shoot(page, "array")


def test_only_the_pools_own_page_may_cancel_and_it_asks_first():
    pool = Seeded()
    job = pool.submit("ada")
    with serving(pool) as (address, _), serving(Seeded()) as (other_site, _), opened() as page:
        headers, url = {"Authorization": f"Bearer {token_of('ada')}"}, f"{address}v1/jobs/{job}/cancel"
        for more in (
            {"Sec-Fetch-Site": "same-site"},
            {"Sec-Fetch-Site": "cross-site"},
            {"Origin": other_site},
        ):
            assert page.request.post(url, headers=headers | more).status == 403

        sign_in(page, f"{address}#/jobs/{job}", token_of("ada"))
        stranger = page.context.browser.new_page()
        stranger.goto(f"{other_site}v1/openapi.json")  # which has no policy to stop it
        attempt = "([url, options]) => fetch(url, {method: 'POST', ...options}).then(() => 1, () => 0)"
        assert not stranger.evaluate(attempt, [url, {"headers": headers}])
        stranger.evaluate(attempt, [url, {"mode": "no-cors", "credentials": "include"}])

        page.get_by_role("button", name="Cancel job").click()  # and the question is dismissed
        expect(page.locator("#outcome")).to_be_hidden()
        assert pool.status(job).state == "queued"
        page.once("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Cancel job").click()
        expect(page.get_by_text(f"{job}: 1 job cancelled.")).to_be_visible()
        assert pool.status(job).state == "cancelled"


def test_an_administrator_on_a_phone_finds_an_idle_users_job_and_keeps_her_place():
    pool = Seeded()
    pool.core.accounts.set_user(UserRequest("idle"))
    jobs = [pool.submit("idle", name=f"Trial n{n}x") for n in range(1100)]
    for job in jobs[1:]:
        pool.core.control.cancel("idle", job)
    pool.core.control.hold("idle", jobs[0])
    with serving(pool) as (address, lock), opened() as page:
        page.set_viewport_size(PHONE)
        sign_in(page, f"{address}#/access/users", token_of("admin"))
        page.get_by_role("link", name="idle").click()
        link = page.get_by_role("link", name=jobs[-30], exact=True)
        link.scroll_into_view_if_needed()
        assert min(link.bounding_box()[side] for side in ("width", "height")) >= 44
        place = page.evaluate("scrollY")
        link.click()
        expect(page.get_by_role("heading", name=f"Job {jobs[-30]}")).to_be_visible()
        page.go_back()
        expect(link).to_be_focused()
        assert page.evaluate("scrollY") == place > 0

        tab = page.get_by_role("link", name="1 held")
        tab.focus()
        with lock:
            pool.submit("idle")
        expect(page.get_by_role("link", name="1 queued")).to_be_visible()
        expect(tab).to_be_focused()

        page.get_by_role("searchbox").fill("N0X trial")
        page.keyboard.press("Enter")
        expect(page.locator("tbody tr")).to_have_count(1)
        expect(page.get_by_role("searchbox")).to_be_focused()
        shoot(page, "phone")
        page.get_by_role("link", name=jobs[0], exact=True).click()
        page.get_by_role("button", name="Release").click()
        expect(page.get_by_text(f"{jobs[0]}: 1 job released.")).to_be_visible()
        shoot(page, "phone-job")
