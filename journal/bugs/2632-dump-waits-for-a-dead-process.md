# 2632: a dump waited for a process that had ended

State: open.

**Found by** `go build` in `drills.unchanged`, which stalled in three runs of three on busy cores. In the third, the engine was in `wait4`, and all three threads of one process were zombies that it traced.

**Cause.** The engine seizes a process's other threads before the first, and then waits for the first. If the process exits in between, the kernel tells of the first thread's end only once the tracer has collected the others.
The rest of the job stays frozen, and the agent breaks a dump off only after 270 s.

**Cure.** When the wait has timed out, after 10 s, collect the threads that have died. The snapshot is then declined and tried again. Polling would spare those 10 s too, but would change every dump.

| Without a pool, four loops that each start a process of 31 threads for 2 ms | Dumps | Outcome |
|---|--:|---|
| Before | 80 | The last hung. |
| With the cure | 117 | Two took about 10 s, and the job went on. |

With it, Go was identical after ten restores, in one run. No test forces the race.

**The untested patch,** to our own header. It came too late for a run of the whole suite.

```diff
--- a/src/tidepool/engine/edits/calls.h
+++ b/src/tidepool/engine/edits/calls.h
@@ -166,0 +167,12 @@ static void park_if_in_call(struct interrupted *it)
+/* The end of a process's first thread is told only once its tracer has collected the others. */
+static void collect_early_dead(void)
+{
+	for (struct interrupted *it = interrupted; it; it = it->next) {
+		siginfo_t news = {};
+
+		if (it->is_early && !waitid(P_PID, it->thread, &news, WEXITED | WNOHANG | WNOWAIT | __WALL) &&
+		    (news.si_code == CLD_EXITED || news.si_code == CLD_KILLED || news.si_code == CLD_DUMPED))
+			wait4(it->thread, NULL, __WALL, NULL), it->is_early = false;
+	}
+}
+
@@ -179,0 +192,2 @@ static pid_t wait_and_park(pid_t thread, int *status, int flags, struct rusage *
+		if (it && !it->is_early)
+			collect_early_dead();
```
