/* Of the flags that are saved. An eventfd is always open both ways, so the bit is free, and F_SETFL ignores it. */
#define IS_SEMAPHORE O_WRONLY

/* Before Linux 6.5 only a read tells. The job is frozen, and its count is put back. */
static bool is_semaphore(int fd, uint64_t count)
{
	eventfd_t added = count < 2 ? 2 : 0, got = 0;
	FILE *info = fopen_proc(PROC_SELF, "fdinfo/%d", fd);
	char line[128];
	int told = -1;

	while (info && fgets(line, sizeof(line), info))
		sscanf(line, "eventfd-semaphore: %d", &told);
	if (info)
		fclose(info);
	if (told >= 0)
		return told;
	BUG_ON(eventfd_write(fd, added) || eventfd_read(fd, &got));
	if (got > 1)
		BUG_ON(eventfd_write(fd, count));
	else
		BUG_ON(added ? eventfd_read(fd, &got) : eventfd_write(fd, 1));
	return got == 1;
}
