# 4603: an Executor's job has several copies of a module's globals

State: open.

**Found by** independent testing of connectors.

**Tried.** f7f477c7 imports the user's modules in the job and lays their state over them, which gave right values. It was undone, because it sent the state of every loaded module of a package: 83 MB for each call from the test suite. Next, send state only for modules that the call can reach.
