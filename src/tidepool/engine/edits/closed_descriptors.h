/* Part of servicefd.c. Numbers that a process has closed, while another has their fdinfo open. See init/holdings.py. */

/* The least one above that, or -1. */
int next_lent_number(int pid, int after)
{
	FILE *table = fdopen(openat(get_service_fd(IMG_FD_OFF), "closed-numbers", O_RDONLY), "r");
	int owner, number, found = -1;

	while (table && found < 0 && fscanf(table, "%d %d", &owner, &number) == 2)
		if (owner == pid && number > after)
			found = number;
	if (table)
		fclose(table);
	return found;
}
