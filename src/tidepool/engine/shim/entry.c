/* The ways into the shim, and which calls it makes. */

/* Each is entered in place of a `syscall`, with the address after it in rcx, and keeps what that would keep. */
__asm__(".text\n"
        ".macro way_in name, function\n"
        ".globl \\name\n"
        "\\name: lea \\function(%rip), %r11\n jmp 1f\n"
        ".endm\n"
        /* Unblocks what `put_off` has blocked. It calls nothing, so that `step_out` knows each of its instructions. */
        ".macro let_in\n"
        "movabs $" TEXT(HAS_PUT_OFF) ", %rdx\n cmpl $0, (%rdx)\n je 2f\n mov $" TEXT(__NR_gettid) ", %eax\n syscall\n"
        "mov %eax, %ecx\n and $127, %ecx\n cmp %eax, 4(%rdx,%rcx,4)\n jne 2f\n"
        "mov $" TEXT(__NR_rt_sigprocmask) ", %eax\n mov $1, %edi\n lea unwinding(%rip), %rsi\n xor %edx, %edx\n"
        "mov $8, %r10d\n syscall\n 2:\n"
        ".endm\n"
        "unwinding: .quad " TEXT(UNWINDING) "\n"
        "way_in from_site, on_site\n .hidden from_site\n"
        "way_in from_trap, on_trap\n"
        /* From a lead, with its return address and what it has pushed. */
        ".globl from_start\n from_start: pop %rcx\n lea -" TEXT(LEAD) "(%rcx), %rcx\n"
        "pop %r9\n pop %r8\n pop %r10\n pop %rdx\n pop %rsi\n pop %rdi\n pop %rax\n lea 128(%rsp), %rsp\n"
        "lea on_start(%rip), %r11\n jmp 1f\n"
        "way_in from_restore, on_restore\n"
        "1: lea -128(%rsp), %rsp\n pushf\n cld\n push %rbx\n push %rbp\n push %r12\n push %r13\n push %r14\n push %r15\n"
        "push %rcx\n push %r9\n push %r8\n push %r10\n push %rdx\n push %rsi\n push %rdi\n push %rax\n"
        "mov %rsp, %rdi\n mov %rsp, %rbx\n and $-16, %rsp\n call *%r11\n mov %rbx, %rsp\n"
        "mov %rax, (%rbx)\n leaving: let_in\n"
        "pop %rax\n pop %rdi\n pop %rsi\n pop %rdx\n pop %r10\n pop %r8\n pop %r9\n pop %rcx\n"
        "lea 40(%rsp), %rsp\n pop %rbx\n last_pop: popf\n lea 128(%rsp), %rsp\n last_jump: jmp *%rcx\n"
        "as_asked_and_waiting: push %rbx\n mov %rdi, %rbx\n about_to_wait: let_in\n"
        "mov (%rbx), %rax\n mov 8(%rbx), %rdi\n mov 16(%rbx), %rsi\n"
        "mov 24(%rbx), %rdx\n mov 32(%rbx), %r10\n mov 40(%rbx), %r8\n mov 48(%rbx), %r9\n"
        "waiting_call: syscall\n pop %rbx\n ret\n");

/* It must hold for all that the filter in traps.py hands over. */
static int is_ours(const struct call *call) {
    const long not_plain_reading = O_ACCMODE | O_CREAT | O_DIRECTORY | O_PATH;
    switch ((int)call->number) {
    case __NR_stat: case __NR_fstat: case __NR_lstat: case __NR_newfstatat: case __NR_statx:
    case __NR_getdents: case __NR_getdents64: case __NR_getrusage: case __NR_times: case __NR_rt_sigaction:
        return 1;
    case __NR_clock_gettime: return (int)call->a < 0 || is_cpu_clock(call->a) || (int)call->a == CLOCK_MONOTONIC_RAW;
    case __NR_arch_prctl: return (int)call->a == ARCH_SET_FS;
    case __NR_mmap: return call->c & PROT_EXEC && call->d & MAP_DENYWRITE; /* as only the loader asks */
    case __NR_wait4: return call->d != 0;
    case __NR_waitid: return call->e != 0;
    case __NR_open: return !(call->b & not_plain_reading);
    case __NR_openat: return !(call->c & not_plain_reading);
    case __NR_lseek: return (!call->b || (uint64_t)call->b >= FAR) && !(int)call->c;
    case __NR_pread64: return !call->d;
    case __NR_timer_settime: return call->b & TIMER_ABSTIME;
    case __NR_clock_nanosleep: return call->b & TIMER_ABSTIME && ((int)call->a < 0 || is_cpu_clock(call->a));
    case __NR_seccomp: return (int)call->a == SECCOMP_SET_MODE_FILTER;
    case __NR_getrlimit: case __NR_setrlimit: case __NR_prlimit64: return limits_addresses(call);
    case __NR_prctl: return (int)call->a == PR_SET_SECCOMP;
    }
    return 0;
}

static __attribute__((noinline)) long make(struct call *call) {
    switch (call->number = (int)call->number) {
    case __NR_stat: case __NR_fstat: case __NR_lstat: case __NR_newfstatat: return stat_call(call);
    case __NR_statx: return shown_statx(call->a, (char *)call->b, call->c, call->d, (void *)call->e);
    case __NR_getdents: return list_folder_in_old_format(call->a, (char *)call->b, (unsigned)call->c);
    case __NR_getdents64: return list_folder(call->a, (char *)call->b, (unsigned)call->c);
    case __NR_mmap: return map_library(call);
    case __NR_rt_sigaction: return sigaction_call(call);
    case __NR_open: case __NR_openat: return open_call(call);
    case __NR_lseek: if (call->b) return seek_far(call); /* or else as below */
    case __NR_pread64: return correct_if_stat_file((int)call->a) ?: as_asked(call);
    case __NR_timer_settime: return set_timer(call);
    case __NR_clock_nanosleep: return sleep_until(call);
    case __NR_getrlimit: case __NR_setrlimit: case __NR_prlimit64: return limit_call(call);
    case __NR_seccomp: case __NR_prctl: return add_filter(call);
    }
    return clock_call(call);
}

static __attribute__((noinline)) long settle_and_make(struct call *call) {
    int is_new = !STATE->has_table;
    if (is_new && map_table(TABLE_PATH)) return -ENOMEM;
    STATE->has_table = 1;
    if (is_new) divert_raw_clock(first_vdso);
    rewrite_sites(call, is_new);
    return make(call);
}

long on_stack(struct call *call, long (*work)(struct call *), char *top);
__asm__(".text\n on_stack: push %rbx\n mov %rsp, %rbx\n mov %rdx, %rsp\n call *%rsi\n mov %rbx, %rsp\n pop %rbx\n ret\n");

/* Go leaves a few hundred bytes of stack, and so takes its signal for preemption on another. Other programs keep their
 * own stack here, since their handlers and garbage collectors expect it. */
static long with_room(struct call *call, long (*work)(struct call *)) {
    const long size = 256 << 10;
    if (!STATE->has_small_stacks) return work(call);
    char **kept = &STATE->stacks[mix((long)call >> 11) % COUNT(STATE->stacks)];
    char *stack = __atomic_exchange_n(kept, NULL, __ATOMIC_ACQ_REL);
    if (!stack && !(stack = allocate(size))) return -ENOMEM;
    long result = on_stack(call, work, stack + size);
    if ((stack = __atomic_exchange_n(kept, stack, __ATOMIC_ACQ_REL))) SYS(munmap, stack, size);
    return result;
}

long on_site(struct call *call) {
    const int is_stat = call->number == __NR_newfstatat || (call->number >= __NR_stat && call->number <= __NR_lstat);
    if (is_stat && !(STATE->has_own_filter | STATE->has_small_stacks)) return stat_call(call);
    /* A program's own filter must judge the call first, and what that allows is trapped. */
    if (is_ours(call) && !STATE->has_own_filter) return with_room(call, make);
    call->next -= 2; /* the program's own instruction makes it, where unwinders and cancellation expect it */
    return call->number;
}

long on_trap(struct call *call) { return with_room(call, settle_and_make); }

long on_start(struct call *call) {
    const long page = (long)call->next & -PAGE;
    SYS(sched_yield, 0); /* if our waking took this core from process 1, other new programs would wait until we end */
    if (SYS(madvise, page, PAGE, MADV_DONTNEED_LOCKED)) SYS(madvise, page, PAGE, MADV_DONTNEED);
    return on_trap(call);
}

/* The engine calls this in each process that it restores, before any of the job's code runs. */
long on_restore(struct call *call) {
    STATE->restores++;
    long error = map_table(TABLE_PATH);
    STATE->has_table = !error;
    wrap_handlers();
    if (!error) divert_raw_clock(find_vdso);
    return error;
}
