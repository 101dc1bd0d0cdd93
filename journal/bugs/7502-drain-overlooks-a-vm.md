# 7502: a drain overlooked a saved VM

State: fixed.

**Found by** independent testing of the operator's tools. The drain of the only lab that ran VMs said "empty", though a saved VM could resume nowhere else.

**Cause.** Only snapshots' platforms were looked at. A VM is bound by its flavour.

**Fix.** Saved VMs count too.

**Test.** `tests/broker_core/test_core_stranded_by_drains.py`.
