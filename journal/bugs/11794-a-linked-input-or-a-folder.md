# 11794: a rule's change to a linked input, or in a folder, was dropped

State: fixed.

**Found by** independent testing of the clients' fixes.

**Seen.** `sed -i` on an input that was a link, and `gzip d/a` in an input folder, left no trace at home.

**Cause.** The first fix of [11546](11546-a-changed-input-stays-in-the-job.md) knew inputs only by their real paths, and took only files that were there both before and after.

**Fix.** A link's own path counts too, as do what it leads to and files that are added to an input folder or removed from it. The rule fails and names them.

**Failed attempt.** Making the same changes at home, which [destroyed files](11930-a-moved-file-is-destroyed.md).

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
