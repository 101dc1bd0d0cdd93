# 10432: a mail server that took 25 s got endless copies

State: fixed. Found by independent testing against real servers.

**Seen.** One job's end was mailed again and again.

**Cause.** The broker gave up after 20 s, while the server was scanning a message that it then delivered. A slow webhook was treated alike.

**Fix.** Once it is connected, a broker waits ten minutes for an answer, as RFC 5321 asks. A round of mail ends after 20 s, so what was sent is soon recorded. A broker that stops does not wait for it.

**Cost.** A server that hangs delays later messages of its channel by ten minutes.

**Test.** `test_a_slow_server_gets_a_message_once`.
