# 109: Back revived a signed-out administrator on the web page

State: fixed.

Found by independent testing of the web page.

**How it showed.** After a sign-out and a researcher's sign-in in the same tab, Back showed every user's jobs, live.

**Cause.** The browser's back/forward cache restored the old document, whose refresh loop held the old token.

**Fix.** A document that is hidden stops its loop and empties its view. One that comes back starts again from whoever is signed in now.

**Cost.** A reload of the view after Back.

**Test.** `test_going_back_does_not_revive_a_signed_out_administrator` in `tests/web/test_page_tells_the_truth.py`. It turns the cache back on, which Playwright disables, and checks that it was used.
