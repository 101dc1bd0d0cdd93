/* Mends a call that the seize cut short. x86_64 only. */
#include <sys/user.h>
#include <time.h>
static const unsigned char stub[] = { 0x0f, 0x05, 0x59, 0x48, 0x85, 0xc9, 0x74, 0x0a, 0x48, 0x85, 0xc0, 0x79, 0x02, 0x31,
	0xc0, 0x48, 0x01, 0xc8, 0x5f, 0x5e, 0x5a, 0x41, 0x5a, 0x59, 0x5c, 0xff, 0xe1 };
struct frame { long done, di, si, dx, r10, ip, sp, deadline; struct timespec ts; };

static unsigned long find_stub(int pid, int mem)
{
	unsigned long a, b, ino, at = 0;
	char line[4400], perm[8], got[64], zero[64] = {};
	FILE *f;

	sprintf(line, "/proc/%d/maps", pid);
	f = fopen(line, "r");
	while (f && !at && fgets(line, sizeof(line), f))
		if (sscanf(line, "%lx-%lx %4s %*s %*s %lu", &a, &b, perm, &ino) == 4 && ino && !strcmp(perm, "r-xp") &&
		    pread(mem, got, 64, b - 64) == 64 && (!memcmp(got + 32, stub, sizeof(stub)) ||
		    (!memcmp(got, zero, 64) && pwrite(mem, stub, sizeof(stub), b - 32) > 0)))
			at = b - 32;
	if (f)
		fclose(f);
	return at;
}

static void mend_call(int pid)
{
	struct user_regs_struct r;
	struct frame f = {};
	struct timespec now;
	static struct iovec iov[1024];
	unsigned long long *ms = NULL, *ts = NULL;
	unsigned long at = 0, sp;
	long ax, nr, left = -1, ns, i = 0, n = 0, skip;
	char buf[64];
	int mem, again, woken;

	if (ptrace(PTRACE_GETREGS, pid, 0, &r) || r.cs != 0x33 || (nr = r.orig_rax) < 0 || nr == 3 || nr == 219)
		return;
	ax = r.rax;
	woken = ax == -EINTR || ax == -516;
	if (!woken && !(ax > 0 && (nr == 20 || (ax < r.rdx && (nr == 1 || nr == 44 || (nr == 45 && (r.r10 & 0x102) == 0x100))))))
		return;
	sprintf(buf, "/proc/%d/mem", pid);
	mem = open(buf, O_RDWR);
	again = pread(mem, buf, sizeof(stub), r.rip - 2) > 0 && !memcmp(buf, stub, sizeof(stub));
	if (!again)
		f = (struct frame){ 0, r.rdi, r.rsi, r.rdx, r.r10, r.rip, r.rsp };
	else if (pread(mem, &f, sizeof(f), r.rsp) < 0)
		goto out;
	if (nr == 20 && !woken) {
		if (pread(mem, iov, r.rdx * 16, r.rsi) < 0)
			goto out;
		for (skip = ax; i < r.rdx && skip >= iov[i].iov_len; i++)
			skip -= iov[i].iov_len;
		if (!(n = r.rdx - i))
			goto out;
		iov[i].iov_base += skip, iov[i].iov_len -= skip;
	}
	sp = again ? r.rsp : (r.rsp - 128 - sizeof(f) - 16 * n) & ~15UL;
	if (woken) {
		ms = nr == 7 ? &r.rdx : nr == 232 || nr == 281 ? &r.r10 : NULL;
		ts = nr == 35 ? &r.rdi : nr == 128 || (nr == 230 && !(r.rsi & 1)) ? &r.rdx :
			nr == 441 || nr == 220 || (nr == 202 && !(r.rsi & 127)) ? &r.r10 : NULL;
		if (ms)
			left = (int)*ms * 1000000L;
		if (ts && *ts && pread(mem, &f.ts, 16, *ts) == 16 && f.ts.tv_sec < 1L << 32)
			left = f.ts.tv_sec * 1000000000 + f.ts.tv_nsec;
		if (left < 200000000 && !(again && f.deadline))
			goto restart;
		clock_gettime(CLOCK_MONOTONIC, &now);
		ns = now.tv_sec * 1000000000 + now.tv_nsec;
		f.deadline = f.deadline ?: ns + left;
		left = f.deadline > ns ? f.deadline - ns : 0;
	}
	if (!again && !(at = find_stub(pid, mem)))
		goto out;
	if (ms)
		*ms = (left + 999999) / 1000000;
	else if (ts)
		f.ts = (struct timespec){ left / 1000000000, left % 1000000000 }, *ts = sp + offsetof(struct frame, ts);
	else if (n)
		f.done += ax, r.rsi = sp + sizeof(f), r.rdx = n;
	else
		f.done += ax, r.rsi += ax, r.rdx -= ax;
	if (pwrite(mem, &f, sizeof(f), sp) < 0 || pwrite(mem, iov + i, 16 * n, sp + sizeof(f)) < 0)
		goto out;
	if (!again)
		r.rsp = sp, r.rip = at + 2;
restart:
	r.rax = -514;
	ptrace(PTRACE_SETREGS, pid, 0, &r);
out:
	close(mem);
}

/* CRIU rewinds an interrupted call, which hides a signal from it. Keep the kernel's code in rcx meanwhile. */
#define MARK 0x7469646570000000UL
static void mark_call(int pid)
{
	struct user_regs_struct r;

	if (ptrace(PTRACE_GETREGS, pid, 0, &r) || r.cs != 0x33 || (long)r.orig_rax < 0 || (r.rax != -512 && r.rax != -514))
		return;
	r.rcx = MARK | -r.rax;
	ptrace(PTRACE_SETREGS, pid, 0, &r);
}

void compel_unmark_call(int pid)
{
	struct user_regs_struct r;

	if (ptrace(PTRACE_GETREGS, pid, 0, &r) || (r.rcx & ~0xfffUL) != MARK)
		return;
	if ((long)r.rax >= 0)
		r.orig_rax = r.rax, r.rax = -(r.rcx & 0xfff), r.rip += 2;
	r.rcx = r.rip;
	ptrace(PTRACE_SETREGS, pid, 0, &r);
}
