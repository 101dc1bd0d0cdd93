# The client and the API

Figures are real runs on loopback, on one 32-core machine that was busy with other work (load averages from 5 to over
100). They show sizes and directions, and are not benchmarks.

## Getting past a paused broker
A paused broker's kernel still accepts connections, so it looks like a slow one, and a long poll looks like both.

- *One deadline for each broker in turn* makes every new command pay the whole deadline while the first is paused.
- *Remembering the last good broker in a file* helps only the second command, and needs a place to write.
- *Racing the TLS handshakes,* each 0.1 s after the one before, was chosen. With the first of three brokers paused,
  `status` took 0.31 s at the median, against about 0.2 s.

On an open connection the first deadline is 2 s and grows with each miss, so that a slow broker still finishes. Long
polls last 2 s, which costs one request every 2 s for each waiter and bounds how long a paused broker holds one.
In one run with three brokers, a client that submitted ten jobs a second stalled for 2.7 s when the leader was paused and
2.2 s when the next was killed. Its 230 submissions made 230 jobs, and `logs -f` gave each byte once.

## Submissions from one client
The aim was 1,000 a second. A loop of single submissions, on one kept connection, does not reach it.

| Way | A second |
|---|---|
| One at a time | 280 to 710, following the machine's load; once 170 |
| The same, with headers and body in one write | 450 to 580, against 460 to 600 in alternate runs. Dropped. |
| Eight threads that share one client | 1,110 to 1,190 |
| `submit_many`, 100 to a request | 13,000 to 17,600 |
| An array of 1,000,000 | 0.02 s in all |

The wrong guess was that the sync is the cost. It takes 0.23 ms. A read with no write managed only 1,200 to 1,500 a
second, and a profile of the broker showed the rest spread over aiohttp, the core and the hand-over to the ledger's
thread. So we share those costs in a batch. Each submission in it has its own key and its own answer.

## Start-up
`status` takes 0.14 to 0.18 s at the median with a million jobs queued, and most of that is importing click, msgspec and
http.client. Commands load lazily, and rich is imported only for a progress bar on a terminal. Tables are plain text,
which also means that no markup in a job's name can be obeyed. Skipping the collection at exit gave 0.19 and 0.17 s against
0.18 and 0.22 s, which is within the noise but costs one line.

An array's `status` once took 0.64 s. It asked for ten running jobs when there were four, and so searched all million.
It now asks for no more than the counts say there are.

## Slow links
On loopback capped at 2 Mbit/s with `tc`, 17 MB of inputs could not be submitted at all: every write "timed out".

| Change, each added to those above | Upload | Download |
|---|---|---|
| A small unsent buffer (`TCP_NOTSENT_LOWAT`), and a longer deadline | Gave up after 67 s | |
| Writes of 32 KB, with the old deadline | 73 s | 98 s, with parts cut and sent again |
| The same without the small buffer | Gave up | |
| Parts go singly until one shows the link to be quick | 73 s | 73 s |

The wrong guess was that the socket's timeout measures silence. Python's TLS gives a whole write one deadline, however
steadily it moves. The small buffer is needed too, or the wait for the answer begins with megabytes still unsent.

## Tokens are made by the caller
If the broker made the secret, a lost answer would leave a token that nobody has, and the ledger would need the secret
itself to answer a repeat. The administrator's client makes it up, and the broker keeps only its hash.
