# 4618: the page, `status` and `history` said false things

State: fixed. Found by independent testing in Chromium.

| Seen | Cause | Fix |
|---|---|---|
| A waiter "goes on by itself" after one of three reruns | The reason knew one failed job | It also gives the rerun of the array |
| "Nothing on stdout" and "Lost so far 0 s" after a cancel | Only committed output and repeated work counted | Both name what was never saved |
| A lost instance was "cancelled by its owner"; a hold hid a later cancel | The history had only the change that closed the epoch | It gives the loss first, and the cancel last |
| 24 cut to "2" | Cells never wrapped, and the box scrolled with no sign | Names wrap, and Usage wraps by rows on a phone |
| `1\r2\r3` read as 123 | Browsers draw nothing for a carriage return | It is a line break |
| A command reversed | A mark of direction acted on the rest | Words are isolated, and marks are spelt out |
| Columns reordered, and rows cut | JavaScript puts numeric keys first | The status gives their order, and rows wrap |
| "Copies 2" in one lab; "7 more" led nowhere | | A warning; a link to the lists of jobs |
| "Hosts ready" differed from `hosts` | It left out drained hosts, but only idle ones | It counts as `hosts` does, and says how many are drained |
| "NaN%" for a lab named `constructor` | A lookup in a plain object | A `Map` |
| Another user's list in an outage; Pause hid the warning | A change of user passed for a change of tab | It clears the view; the warning stays |

It costs nothing. **Tests.** `tests/web/test_page_shows_what_is_so.py`, in Chromium.
