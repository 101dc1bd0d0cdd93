# 10433: the page's Hold dropped unsaved work without a word, and a double click undid it

State: fixed. Found by independent testing of the page in Chromium.

**Seen.** A job that could not be saved was held, and the page said "once saved". A double click held and released, or downloaded the neighbouring file.

**Cause.** The page never asked how the save had ended. By the second click another button lay under the mouse, since the job had changed or a notice had pushed the page down.

**Fix.** Hold follows the save and says how it ended, as the command does. The second click of a double one is ignored, and the notice floats above the page.

**Test.** `tests/web/test_page_under_a_mouse.py`.
