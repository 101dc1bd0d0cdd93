# Checking that a job resumes

A job that saves too little runs well until its first lost host, which may come after 30 hours. Then it fails, starts over
or, worst, goes on to a wrong answer. The pool cannot notice: it restored every byte that it was given.

## Where to try it

| Option | For | Against |
|---|---|---|
| On the real pool, with a forced restore | The real hosts' software | It queues, and needs an order that kills on request |
| On a local pool | No new code path | Nodes to start, and the pool chooses when to save |
| **The host's sandbox and copy store, driven directly** | No pool or token; saves fall where we want them | It cannot show what hosts lack |

Copying the directory with `cp` would have been shorter, but gives neither the pause nor the delta.

## What to compare

An undisturbed run is compared with one that is restored twice: from its first safe point, where set-up that cannot be
repeated shows, and from halfway, where forgotten state does. Work is done and thrown away before each kill. Only if they
differ does a second undisturbed run say whether the job differs anyway. So there are three answers, and "cannot tell" has
its own exit code. stderr is not judged: GROMACS prints its timings there, and every good job says "resuming".

## Tried on real programs

Real runs on a shared 32-core machine. The faults were put into `examples/training`, cut to 20 epochs.

| Job | Answer |
|---|---|
| GROMACS, 3,000 steps | Resumes properly; pauses of 2 to 3 ms, deltas of 125 KB |
| The training loop | Resumes properly; 6 ms, 49 KB |
| Its generator is not saved | Wrong from line 2, and `weights.npy` differs |
| Its momentum is not saved | The same |
| Its state is in `/tmp` | Wrong: epoch 1 comes twice |
| Its stdout is not flushed | Wrong: the output begins at epoch 13 |
| It writes its state, never reads it, and prints nothing | **Resumes properly**, which was false |

## The wrong guess: agreement means that it resumed

A job that starts over gives the right answer too. If it printed before a checkpoint, its lines come twice. For a quiet one
we had used time: suspect it if the last instance took over 90% of a whole run of more than 5 s. The last job above ran for
4.4 s, and its second full run took 77% of its first, from the machine's load alone. It would have passed on either count.

Now a pass needs evidence that saved work was skipped. The best is the count of safe points, which load does not move: a job
that starts over offers those before its checkpoint twice. Time is left only for a quiet job that offers when a save is
due and at no other moment, and there it must be under 70%. Otherwise the answer is "cannot tell", with the advice to print progress.

## The code

`runs.py` makes one history and judges nothing, `comparison.py` finds where two part, `verdict.py` puts that in words, and
`trial.py` shares out the time. `runs.py` repeats the agent's order of freeze, capture and seal in a dozen lines. Sharing the
agent's would bring in its core, its tickets and its peers, so it stays.

## What it cannot show

- That hosts have the same software and CPU as this machine.
- Anything past the first quarter of `--within`, such as a later phase that saves too little.
- That a wrapper's stretches equal one long run, since both of its runs use the wrapper. Ours for GROMACS passed while it
  differed from a plain `gmx mdrun`, until `-nstlist 10` made the neighbour searches fall on the same steps.
