# 942: output left a lab at the line's speed

State: fixed.

**Found by** independent testing of the core. A job that printed 200 MB took 325% of its lab's budget for 10 s.

**Cause.** Nothing paced output but the vault, which knows only uplinks.

**Fix.** Output and results share one mechanism. A host reports each upload of over 32 KiB, with its size, and the controller books it at once: as a save while the job runs, and as a restore once it has ended.
The worst 10 s now take 91%. Where the campus has a broker, the uplink is left out of the booking, or a thin one would slow output that never crosses it. The vault paces what does.

**Wrong turn,** found by independent testing of this fix. A job that printed much between safe points, or saved only when asked, was now held for `disk`, since nothing made it wait. So output
of over three eighths of a job's `disk` goes unpaced, and could still pass the budget. Now the job's pipes are left unread at that point, for as long as an upload is under way. In a broker's outage it then waits, where it would have been held for `disk`.

Two more came from the same testing. A save waited 75 s for its output while `status` gave no reason: it now names the link. And the last save before a lab closed did not allow for waiting output, which left 62 to 78 s unsaved, against 29 s before the pacing.
Once its time to leave has come, a job is saved whenever its past rate of printing would have piled up 10 s of its lab's budget. That left 23 s. The first try used the host's link for the lab's, and left 100 s.

**Cost.** A job that prints faster than its lab's budget waits at its safe points. An upload that no controller has answered goes at 1 MiB/s, and so does one whose controller has gone ([1024](1024-upload-trickles-without-a-controller.md)).
An older host's output is not paced. Under an older controller, a running job's output goes at 1 MiB/s.

**Test.** `tests/host/test_upload_rates.py`, and `test_the_output_of_running_jobs_is_booked_on_their_labs_link` in `tests/site/test_site_links.py`.
