# Hiding jobs without `hidepid`

The service [mounted `/proc` with `hidepid=2`](sandbox.md), for the whole machine. systemd does not support that: an ordinary user's `sd_pid_get_session` fails, and with it polkit's desktop agents (9404). But the kernel shows any process's arguments to anyone who can see it ([116](bugs/116-arguments-show-in-ps.md)).

| Option | Why, or why not |
|---|---|
| More drop-in files | The agents run in users' sessions, which must not get a full view. |
| `hidepid` only while there are jobs | Jobs are saved for minutes after the owner is back. |
| Blank the arguments after each `exec` | A poller won 100 times in 100. |
| An AppArmor rule | It binds the reader, and users are unconfined. |
| A BPF security module | Ubuntu does not turn that on, and the kernel takes only programs under the GPL's terms. |
| BPF that compares the file's path | A user can mount the file under another name. |
| **BPF at the kernel's `security_` functions, which closes the folder of each job's process** | It needs only BTF. Nothing changes for any other process. |

Our programs are under Apache 2.0, so they may not read the kernel's structures. They know a task and an inode only by its address, in two tables:

| At | |
|---|---|
| `task_alloc` | A task that the service's user starts is listed, before it has a pid. |
| `task_to_inode` | The kernel calls this at each look-up of `/proc/PID`. If a stranger looks up a listed task, the inode is listed. |
| `inode_permission` | A stranger gets EPERM for a listed inode, so nothing below it can be opened, mounted or entered. |
| `task_free`, `inode_free` | They leave the tables. |

System accounts are no strangers, since polkit and earlyoom must see jobs. A unit pins the programs, so they outlast a crash of the agent.

`drills.host_image FOLDER hidden` tries six ways to read a job's arguments, and the same six on a colleague's process, which must all work. On an emulated Debian 13 it saw the colleague's in six and the job's in none, and polkit still let the agent block sleep.
The kernel of the machine that runs our tests refuses such programs, even to root, so no unit test loads them, and their cost for each look-up of a path has not been measured on real hardware.

## Where it is weaker than `hidepid`

The kernel skips a tracing program that is already running on that core. If the kernel preempts itself, a thread can be stopped inside ours, and the next one on that core goes unchecked. The drill tries that: a poller beside two sleepers lost for 15 s under `preempt=voluntary`, which is Debian's, and **won under `preempt=full`,** 20 times in 20.
Only a security module's kind of program is spared this, so the cure is a licence that the kernel accepts for that one program, and `bpf` among the modules that the machine boots with.

A stranger who keeps the folders of 32,768 of jobs' ended processes open fills the table, after which new ones show.
