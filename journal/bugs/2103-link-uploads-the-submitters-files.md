# 2103: an absolute link in `software` uploaded the submitter's own files

State: fixed.

**Cause.** A link that would break in the job was replaced by a copy of its target. That suits `reads -> /lab/reads`. But in an unpacked system, `var/run -> /run` means that system's `/run`.

**Fix** (`files/sources.py`). An absolute link out of all that the user named stays a link if it lies in a folder with `etc` and `usr`, or if it is in software and leads to a folder.
Any other copy from outside is named in a warning before a byte is sent. One that only its owner may read is still refused.

**Rejected.** Never following a link. A folder of links to samples is an ordinary input, and 0.4.0 promised that it works.

**Tests.** The two on links in `tests/api/test_what_is_sent.py`.
