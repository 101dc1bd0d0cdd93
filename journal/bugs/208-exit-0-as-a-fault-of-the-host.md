# 208: an exit during a background save's reading passed for a fault of the host

State: fixed.

**Found by** independent testing of copies. Six sound jobs never ended, and their folders stayed on the hosts.

**Cause and fix** are those of [207](207-partial-background-save.md): two tasks removed one folder, and the loser's error was blamed on the host. The six jobs now succeed in their first instance. It costs nothing.

**Test.** `test_a_finished_saves_folder_is_its_readers_whatever_the_job_does_next` in `tests/runtime/test_background_saves.py`.
