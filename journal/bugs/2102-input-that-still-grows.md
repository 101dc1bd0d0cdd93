# 2102: `submit` sent part of an input that was still growing

State: fixed, as far as a client can know.

**Cause.** The guard compared each part's hash at packing and at sending. Appending changes neither, and nor does adding a file to a folder.

**Fix** (`files/stillness.py`). Before the last offer, every file and folder must have the size and time that it was listed with. A quick upload could slip between two writes, so:

- If `/proc` shows a recent file open for writing, `submit` names the process and watches for 2 s.
- It always waits until the newest file is half a second old. That catches a loop of `>>`, which has nothing open between writes, and writers that `/proc` hides.

The first version lacked that wait, and missed a VM's data, which is copied into a drive before the upload.

**Cost.** A loop that writes a file and submits it takes at least 0.5 s a job. Inputs that are given as bytes do not wait.

**Left.** A writer that cannot be seen, and rests for longer than the upload takes, looks the same as one that has finished.

**Tests.** `tests/api/test_what_is_sent.py`.
