# 11671: a hold by the pool wiped a job's drafts

State: fixed. It cost time, and no answer.

**Found by** a review of the design.

**Cause.** A hold closes the epoch. The controller's own holds, for its repeated errors or for a job that no host could set up, saved nothing first.

**Fix.** A job that trips its controller gets a step that does nothing but save it, and is held once that is done, is overdue or fails too. A candidate from a draft that fails holds nothing: the draft is saved, and the next failure is from that.

**Test.** `tests/site/test_site_fresh_saves.py`: a job that trips its controller.
