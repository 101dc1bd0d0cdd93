# 2901: `hold` and `save` waited for ever under a controller of 0.4.0

State: fixed.

**Found by reading.** Such a controller ignores the request, and the client waits for as long as the campus has a controller. Clients are upgraded last, but an upgraded broker's machine has the new one.

**Fix.** The leader counts that campus as having nobody to answer. After 10 s `hold` stops the job and warns, and `save` exits 1.

**Test.** `tests/broker_core/test_core_save_requests.py`.
