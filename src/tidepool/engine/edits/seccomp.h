static int filter_count(int pid)
{
	char *line = NULL, path[32];
	size_t room = 0;
	int n = -1;
	FILE *f;

	sprintf(path, "/proc/%d/status", pid);
	for (f = fopen(path, "r"); f && n < 0 && getline(&line, &room, f) > 0;)
		if (*line == 'S')
			sscanf(line, "Seccomp_filters: %d", &n);
	free(line);
	if (f)
		fclose(f);
	return n;
}

static bool has_only_our_filters(int pid)
{
	static int ours;

	return filter_count(pid) == (ours = ours ?: filter_count(getpid()));
}
