# 10434: the page denied a job's results, saved a download after Sign out, and scrolled past a file

State: fixed. Found by independent testing of the page in Chromium.

**Seen.** "It left no files" after More files of a running job. A download landed for the next person. Opening a file low in a list left an empty screen.

**Cause.** The lists of files and of results shared one place in the address. Nothing ended a button's work at Sign out. The screen stayed where the longer list had been.

**Fix.** Each list has its own. Signing out or leaving ends all that buttons have begun. A card whose content a link has replaced is scrolled into view.

**Test.** `tests/web/test_page_under_a_mouse.py`.
