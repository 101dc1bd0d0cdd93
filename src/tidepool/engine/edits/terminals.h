/* Part of tty.c. A process that leads no session gets its terminal only by fork, so the leader must have it first. */
#include <sys/syscall.h>
#include <sys/wait.h>

static int open_any_master(void *unused, int flags)
{
	return open("/dev/ptmx", flags);
}

int take_terminal_early(void)
{
	struct tty_info *it;

	list_for_each_entry(it, &all_ttys, list)
		if (is_pty(it->driver) && it->tie->pty && it->tie->sid == vpid(current) && it->tie->pty->index < MOST_TERMINALS) {
			int master = __pty_open_ptmx_index(it->tie->pty->index, O_RDWR | O_NOCTTY, open_any_master, NULL, "/dev/ptmx");
			int slave = ioctl(master, TIOCSPTLCK, &(int){ 0 }) ?: ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY);

			if (slave < 0 || ioctl(slave, TIOCSCTTY, 0) || !(early_masters[it->tie->pty->index] = fdstore_add(master) + 1)) {
				pr_perror("Cannot give session %d its terminal", vpid(current));
				return -1;
			}
			return close(slave) | close(master);
		}
	return 0;
}

/* Process 1 lists those that had given it up, or were forked before their leader took it. */
int leave_terminal_if_it_had_none(void)
{
	int list = openat(get_service_fd(IMG_FD_OFF), "without-terminal", O_RDONLY), pid, terminal, failed = 0;

	while (read(list, &pid, sizeof(pid)) > 0)
		if (pid == vpid(current) && (terminal = open("/dev/tty", O_RDONLY)) >= 0)
			failed = ioctl(terminal, TIOCNOTTY) | close(terminal);
	close_safe(&list);
	return failed;
}
