# 10501: results that waited 20 s for a link never arrived

State: fixed. It hung a job, and cost no answer.

**Found by** independent testing with recorded histories. Of four jobs with 30 MB of results on thin links, those that waited stayed `finishing` for good. Others passed the link's budget ninefold.

**Cause.** After 20 s an end is also captured, and that capture's upload of output entered `Uploads.of`, which expected one upload at a time. On leaving it cleared the results' booking, so no later rate reached them.

**Fix.** A job's uploads that overlap share one booking, and pay in turn. The booking ends with the last of them.

**Test.** `tests/host/test_upload_rates.py`: an upload follows its rate after another has come and gone.
