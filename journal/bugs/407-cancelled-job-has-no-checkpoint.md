# 407: a job that was cancelled during a slow upload kept no checkpoint

State: fixed.

**Found by.** Independent checking of clients' records. `rerun ARRAY --resume` then started that job from its inputs, without a word.

**Cause.** An end whose upload is slow is saved as a checkpoint, in place of the last safe point. An end was never resumable. And `origins`
left out whatever task had no files, for any reason.

**Fix.** A saved end that was a success is kept and exported like any checkpoint, and its `Origin` says that it is an end. The job that
resumes it runs no command, and only sends its results. An array is refused, with the task's name, if one had a checkpoint that is lost or
has lapsed.

**Wrong turns.** Running the command on its final files is wrong, as it may have deleted its state. Keeping the last safe point beside the
end would change what `has_outlived` lets holders delete, and redo finished work. At first the resumed job took two minutes to upload 60 MB
that the vault had just received as the export, so results now borrow parts from the user's uploads, as inputs do.

**Cost.** `Origin` has an optional third field, and hosts offer `resume_end`. Results that borrow a part share its file with the upload.

**Test.** `tests/broker_core/test_core_exports.py`, and `tests/host/test_resumed_end.py`.
