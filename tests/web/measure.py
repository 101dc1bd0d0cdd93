"""What the page costs with 4,000 hosts, and the manual's picture of it: `python -m tests.web.measure`."""

import statistics
import time
from pathlib import Path

import msgspec

from tests.web.browser import chromium, sign_in
from tests.web.seeded import Seeded, serving, token_of
from tidepool.broker.core.placement.survey import FRESH_SECONDS
from tidepool.broker.metrics import Brokers, Reading

PICTURE = Path(__file__).parents[2] / "docs/images/pool.png"
WATCH_SECONDS = 20


def median_ms(work, prepare=lambda: None):
    spans = []
    for _ in range(21):
        prepare()
        start = time.thread_time()
        work()
        spans.append(time.thread_time() - start)
    return f"{1000 * statistics.median(spans):.2f} ms"


def measure_leader(pool):
    def answer():
        return msgspec.json.encode(pool.core.surveyor.overview("admin", for_admin=True))

    def scrape():
        return Reading.of(pool.core, Brokers("one", {"one": True}, [])).as_text()

    print(f"{len(pool.runners):,} running jobs")
    print("survey", median_ms(pool.core.surveyor.survey, lambda: pool.wait(FRESH_SECONDS)))
    print("overview", median_ms(answer), f"{len(answer()):,} bytes")
    print("scrape", median_ms(scrape), f"{len(scrape()):,} bytes")


def measure_browser(pool):
    with serving(pool) as (address, _), chromium() as browser:
        page = browser.new_page(viewport={"width": 1440, "height": 1000})
        sign_in(page, address, token_of("admin"))
        page.wait_for_selector(".lab")
        tools = page.context.new_cdp_session(page)
        tools.send("Performance.enable", {"timeDomain": "threadTicks"})
        asked = []
        page.on("request", asked.append)
        page.wait_for_timeout(WATCH_SECONDS * 1000)
        spent = {each["name"]: each["value"] for each in tools.send("Performance.getMetrics")["metrics"]}
        print(f"browser {1000 * spent['TaskDuration'] / len(asked):.0f} ms a refresh")


def take_picture():
    pool = Seeded(("harbour", "north", "south", "valley"), labs=8, hosts=40)
    with serving(pool) as (address, _), chromium() as browser:
        page = browser.new_page(viewport={"width": 1440, "height": 1000})
        sign_in(page, address, token_of("admin"))
        page.wait_for_selector(".lab")
        page.screenshot(path=PICTURE)


if __name__ == "__main__":
    large = Seeded(("east", "north", "south", "west"), labs=25, hosts=40)
    measure_leader(large)
    measure_browser(large)
    take_picture()
