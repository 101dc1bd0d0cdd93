# 6801: a VM named a killed leftover only after exit code 0

**Found by.** Independent testing of the core. A VM that succeeded by another of its `success_codes` said nothing of the process that was killed.

**Cause.** The note travelled as the ending's detail, and any other code with a detail is a failure.

**Fix.** The guest reports the note separately. The host adds it once it has judged the code, as it does for a sandbox.

**Cost.** A host of 0.5.0 that resumes a newer guest shows no such note.

**Test.** `tests/vm/test_vm_pipelines.py`.
