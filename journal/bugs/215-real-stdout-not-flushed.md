# 215: a safe point did not flush the real stdout

State: fixed.

**Found by** independent testing of the runtime. Lines were lost under `redirect_stdout`, and a stand-in without `closed` made `guest.safe_point()` raise.

**Cause.** It flushed only whatever `sys.stdout` and `sys.stderr` named, and took those for files.

**Fix.** It flushes the stand-ins if they can be, and then the real streams.

**Twins.** A stream that the program had opened on descriptor 1 is out of reach during a redirection, so such streams are looked for once, among the collector's objects. C's `stdout` is flushed too, for extensions.
`fflush(NULL)` was avoided, as it waits for a thread that is reading. The buffers of Fortran and of unsynchronised C++ streams remain the program's to flush.

**Cost.** One import of `ctypes`, and one pass over the objects if the streams are replaced. An offer that passes does neither.

**Test.** `tests/runtime/test_flushing.py`.
