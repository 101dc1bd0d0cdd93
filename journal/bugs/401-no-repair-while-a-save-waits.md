# 401: a saved checkpoint went unrepaired while a newer one fitted no holder

State: fixed.

**Found by.** Independent testing of copies. One holder was lost, four hosts had room, no copy was made, and the next loss destroyed the
checkpoint.

**Cause.** A save in hand was taken for the repair, and holders were chosen by its size.

**Fix.** If a capture is larger than the saved checkpoint and finds no holders while that needs repair, it is shelved until the repair is
done, or for 18 s. A new holder is also sent the saved checkpoint first whenever the capture is over twice its size.

**Wrong turns.** Repairing beside the save does not work, since both use one list of holders and one shipment to each. The rest must outlast
the job's avoidance of hosts that have just refused the large capture, or the repair finds none either.

**Cost.** Such a save begins up to 18 s later.

**Test.** `tests/site/test_site_room.py::test_a_saved_checkpoint_is_repaired_while_newer_ones_fit_no_holder`.
